# case: B429 mended
"""A connection that was made to the primary goes on being served CHANGES after that node has become a backup.

A consumer connects to the primary, as Sentinel's `master_for` does, so that "caught up" means that it has seen every
acknowledged write. After a switchover its connection is neither refused nor closed, as one that sends GET is. The
former primary, whose link is now 0.3 s slow, answers as a backup: the consumer is told that it has caught up, just
after a write that the feed has not listed was acknowledged.

usage: script ABREAST [control]      In `control` the consumer has also sent one GET. It needs gcc.
"""

import sys
import time
import traceback

from cluster import Err
from links import Linked, slow_down

WRITES = 10


def main() -> int:
    cluster = Linked(sys.argv[1])
    cluster.lead(0)
    consumer = cluster.conn(0)
    position = consumer("CHANGES", "$")[0]
    if "control" in sys.argv[2:]:
        consumer("GET", "album:0")
    cluster.lead(1)
    slow_down([(1, 0)], 0.3)
    writer, missed = cluster.conn(1), 0
    for number in range(WRITES):
        key, listed = b"album:%d" % number, []
        assert writer("SET", key, "Summer") == "OK"
        for _ in range(100):
            try:
                reply = consumer("CHANGES", position)
            except OSError as error:
                reply = Err(repr(error))
            if isinstance(reply, Err):
                print(f"the consumer got {reply}, and finds the primary again")
                consumer = cluster.conn(1)
            elif reply[0] == position:
                break
            else:
                position = reply[0]
                listed += [name for _, names in reply[1] for name in names]
        missed += key not in listed
        time.sleep(0.1)
    print(f"its node is a {consumer('ROLE')[0].decode()}; 'caught up' without the write {missed} times of {WRITES}")
    return 1 if missed else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
