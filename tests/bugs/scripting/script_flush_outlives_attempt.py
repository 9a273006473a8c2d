# case: B295 mended
"""`SCRIPT FLUSH` in a block empties the cache of scripts during an attempt that is then abandoned.

1. `MULTI, EVALSHA s, SCRIPT FLUSH, KEYS *, EXEC`: the block runs again for `KEYS`, and the `EVALSHA`, which comes
   before the flush, gets NOSCRIPT. Its write is missing, while the rest of the block commits.
2. On a backup, `MULTI, SCRIPT FLUSH, EVAL <SET>, EXEC` gets READONLY, and has flushed the scripts all the same.

Promises (contract.md): "A connection's commands take effect in the order sent", and a refused request has no effect.

`control` leaves out the `KEYS` and the `EVAL`, and so has a plain `SET` get the second block refused.
"""

import hashlib
import sys
from typing import Any

from cluster import Cluster, Conn, Err

WRITER = "return redis.call('incr', KEYS[1])"
READER = "return 1"


def sha(script: str) -> str:
    return hashlib.sha1(script.encode()).hexdigest()


def block(connection: Conn, *commands: Any) -> Any:
    return connection.pipe([("MULTI",), *commands, ("EXEC",)])[-1]


def main() -> int:
    control = "control" in sys.argv[2:]
    cluster = Cluster(sys.argv[1], 7000)
    number = cluster.ready()
    primary, backup = cluster.conn(number), cluster.conn((number + 1) % 3)
    if primary("EVAL", WRITER, 1, "counter") != 1 or backup("EVAL", READER, 0) != 1:
        print("no scene: the scripts did not run")
        return 2

    last = ("EXISTS", "counter") if control else ("KEYS", "*")
    replies = block(primary, ("EVALSHA", sha(WRITER), 1, "counter"), ("SCRIPT", "FLUSH"), last)
    is_early = isinstance(replies, list) and replies[0] != 2

    write = ("SET", "k", 1) if control else ("EVAL", WRITER, 1, "k")
    refusal = block(backup, ("SCRIPT", "FLUSH"), write)
    exists = backup("SCRIPT", "EXISTS", sha(READER))
    has_effect = isinstance(refusal, Err) and exists != [1]

    print(f"the block got {replies}; after a block refused with {str(refusal)[:8]}, SCRIPT EXISTS said {exists}")
    return int(is_early or has_effect)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
