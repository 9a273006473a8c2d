#!/usr/bin/env python3
"""A write runs with no locks, but is validated, encoded and installed under those of all its keys. An MSET of very many keys
has every shard, so reads of unrelated keys on the primary wait for all of that.
Should: "nothing slow holds up other clients" (ARCHITECTURE.md).
usage: large_record_holds_its_locks.py ABREAST   (exit 1: a GET waited over 0.25 s, and five times as long as any PING)"""

from cluster import *
import multiprocessing, traceback


def keep_asking(command, worst):
    conn = cl.conn(p, 60)
    while True:
        began = time.time()
        conn(*command)
        worst.value = max(worst.value, time.time() - began)
        time.sleep(0.005)


try:
    cl = Cluster(sys.argv[1], 24940, n=2, memory="2GiB", oom_mib=3000, extra=["--max-cpu-ms", "0"])
    p = cl.ready()
    get, ping, forking = multiprocessing.Value("d"), multiprocessing.Value("d"), multiprocessing.get_context("fork")
    askers = [forking.Process(target=keep_asking, args=it, daemon=True) for it in [(["GET", "unrelated"], get), (["PING"], ping)]]
    [asker.start() for asker in askers]
    reply = cl.conn(p, 200)("MSET", *(x for n in range(1_000_000) for x in (f"k{n}", 1)))
    time.sleep(0.5)
    assert reply == "OK", reply
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"a GET waited {get.value:.2f} s, and a PING {ping.value:.2f} s")
sys.exit(int(get.value > max(0.25, 5 * ping.value)))
