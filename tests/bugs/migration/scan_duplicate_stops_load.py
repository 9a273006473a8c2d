# case: B495 mended
"""A key that the source's SCAN gives twice stops an import into a cluster in use, as if a client had written it.

usage: scan_duplicate_stops_load.py ABREAST [control]

A Redis that takes no replicas is read key by key. Its writes have stopped, but most of its keys expire during the
scan, so its table shrinks, and SCAN may repeat a key. (Redis sleeps until then, in place of a long scan.) A
client of the cluster writes only a counter of its own. The load meets the key that it has itself written, and gives up
halfway. The script tries several times, since a repeat is a matter of chance.

In the control no key expires.
"""

import re
import threading
import time

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, verdict

nodes, cluster = new_cluster(n=2)
NO_REPLICAS = ["--rename-command", "SYNC", "", "--rename-command", "PSYNC", ""]
redis = Redis(options=[*NO_REPLICAS, "--hz", "100", "--enable-debug-command", "yes"])
application = nodes.conn(nodes.primary())
application("SELECT", 1)
done = threading.Event()


def use() -> None:
    while not done.wait(0.001):
        application("INCR", "visits")


threading.Thread(target=use, daemon=True).start()
FILL = "for i = 1, ARGV[2] do redis.call('SET', ARGV[1] .. i, i, 'PXAT', ARGV[3]) end"
READ = "for i = 1, 150000 do redis.call('EXISTS', 'cache' .. i) end"
for attempt in range(3 if IS_CONTROL else 14):
    cluster("FLUSHDB")
    redis("FLUSHALL")
    soon, late = int(time.time() * 1000) + 2000, 2**45
    redis("EVAL", FILL, 0, f"{attempt}:", 25_000, late)
    redis("EVAL", FILL, 0, "cache", 150_000, late if IS_CONTROL else soon)
    redis("CONFIG", "RESETSTAT")
    importer = Import(redis.url)
    while b"cmdstat_dump:" not in redis("INFO", "commandstats") and not importer.has_ended():
        pass
    time.sleep(0.03)
    redis.pipe([["DEBUG", "SLEEP", max(0, soon / 1000 - time.time()) + 0.01], ["EVAL", READ, 0]])
    code, keys = importer.wait(), cluster("DBSIZE")
    importer.show()
    if code or re.search("Imported 2500[1-9] ", importer.output):
        break
done.set()
time.sleep(0.1)
verdict(code or keys != redis("DBSIZE"), f"exit {code}; the cluster has {keys} of {redis('DBSIZE')} keys")
