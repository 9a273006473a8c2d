# case: B379 mended
"""Writers that merely wait for a slow script take all the threads, so `SCAN` and large reads wait for it too.

No fault. A script writes, calls `KEYS` and works for 4 s, so its second run holds back all writers. Meanwhile 80
clients each send one `MSET` of 300 keys. Then `SCAN 0` and a `GET` of 1 MB on the primary get no answer until the
script ends, though only one thread of the node is at work.

Promise: such a script "holds up all other writes, though not reads" (limits.md); "Reads go on" (contract.md).

`control` has two such writers in place of 80.
"""

import select
import sys
import time

from cluster import Cluster, Conn, enc

SECONDS = 4
SCRIPT = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
redis.call('set', 'last-cleanup', 1)
redis.call('keys', 'stale:*')
local done = now() + ARGV[1]
while now() < done do for _ = 1, 10000 do end end
"""


def is_answered(connection: Conn, seconds: float) -> bool:
    return bool(select.select([connection.s], [], [], seconds)[0])


def main() -> int:
    cluster = Cluster(sys.argv[1], 7000, memory="256MiB")
    primary = cluster.ready()
    script, probe, reader = (cluster.conn(primary, 60) for _ in range(3))
    writers = [cluster.conn(primary) for _ in range(2 if "control" in sys.argv[2:] else 80)]
    reader("SET", "page", "x" * 1_000_000)

    script.s.sendall(enc(["EVAL", SCRIPT, 0, SECONDS]))
    while True:
        probe.s.sendall(enc(["INCR", "probe"]))
        if not is_answered(probe, 0.5):
            break
        probe.read()
        if is_answered(script, 0.02):
            print("the script held back no writer")
            return 0
    for number, writer in enumerate(writers):
        writer.s.sendall(enc(["MSET", *(f"key:{number}:{n}" for n in range(600))]))
    time.sleep(0.3)

    began = time.time()
    reader.pipe([("SCAN", 0), ("GET", "page")])
    waited = time.time() - began
    print(f"with {len(writers)} writers waiting for the script, SCAN and GET took {waited:.2f} s")
    return int(waited > SECONDS / 2)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
