# case: B296 mended
"""A script that is in use survives `SCRIPT FLUSH` on the primary itself.

No fault. Two clients keep sending `EVALSHA` of a loaded script. An admin sends `SCRIPT FLUSH` and gets OK. Nobody loads
or sends the script again, yet `SCRIPT EXISTS` on the same connection says 1, and `EVALSHA` goes on running it.

Promises: a loaded script is kept "until `SCRIPT FLUSH`", which spares only "the copies that other nodes have cached"
(features.md); reads on the primary are linearizable (contract.md).

`control` has the two clients ask for another digest.
"""

import hashlib
import multiprocessing
import sys
import time

from cluster import Cluster

SCRIPT = "return 1"
SHA = hashlib.sha1(SCRIPT.encode()).hexdigest()
ROUNDS = 200


def main() -> int:
    cluster = Cluster(sys.argv[1], 7000)
    primary = cluster.ready()
    admin, processes = cluster.conn(primary), multiprocessing.get_context("fork")
    is_over, wanted = processes.Event(), "0" * 40 if "control" in sys.argv[2:] else SHA

    def call_it() -> None:
        connection = cluster.conn(primary)
        while not is_over.is_set():
            connection.pipe([("EVALSHA", wanted, 0)] * 5)

    callers = [processes.Process(target=call_it, daemon=True) for _ in range(2)]
    for caller in callers:
        caller.start()
    flushes = survivals = 0
    for _ in range(ROUNDS):
        admin("SCRIPT", "LOAD", SCRIPT)
        if admin("SCRIPT", "FLUSH") == "OK":
            time.sleep(0.01)
            flushes += 1
            survivals += admin.pipe([("SCRIPT", "EXISTS", SHA), ("EVALSHA", SHA, 0)]) == [[1], 1]
    is_over.set()
    for caller in callers:
        caller.join()
    print(f"the script still ran on the primary after {survivals} of {flushes} flushes")
    return 1 if survivals else 0 if flushes else 2


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
