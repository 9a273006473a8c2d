#!/usr/bin/env python3
# case: B293 mended
"""Three nodes are up, on quick links. While the primary works through a pipeline of `SET lock PX 1000`, its
CLOCK_BOOTTIME jumps ahead by 0.4 s. The locks that it sets just then last 1.4 s. Should (time.md): with one node whose
clocks do anything, "a time to live lasts as long as it should, within 5% plus 0.1 s", and after such a jump "commands
that depend on the time wait for a heartbeat or two". usage: jump_lengthens_pipelined_locks.py ABREAST [control]   (exit
1: the bug shows; control: no jump)"""

import threading
import time

from clocks_rig import Clocked, judge
from cluster import enc

LOCKS, TTL_MS, JUMP = 20_000, 1000, 0.4
ALLOWED_MS = TTL_MS * 1.05 + 100


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100)
    longest_ms = 0.0
    for attempt in range(1, 11):
        primary = cluster.ready()
        client, keys = cluster.conn(primary), [f"lock:{attempt}:{i}" for i in range(LOCKS)]
        requests = b"".join(enc(("SET", key, "mine", "PX", TTL_MS)) for key in keys)
        threading.Thread(target=client.s.sendall, args=[requests], daemon=True).start()
        time.sleep(0.005)
        if not is_control:
            cluster.set_monotonic(primary, attempt * JUMP)
        acknowledged = {key: time.time() * 1000 for key in keys if client.read() == "OK"}
        sample = list(acknowledged)[::20]
        deadlines = dict(zip(sample, client.pipe([("PEXPIRETIME", key) for key in sample]), strict=False))
        worst = max(sample, key=lambda key: deadlines[key] - acknowledged[key])
        while (asked := time.time() * 1000) and client("GET", worst) == b"mine":
            longest_ms = max(longest_ms, asked - acknowledged[worst])
            time.sleep(0.005)
        if longest_ms > ALLOWED_MS + 100:
            break
    print(f"a lock of {TTL_MS} ms was still there {longest_ms:.0f} ms after its OK (attempt {attempt})")
    return longest_ms > ALLOWED_MS


judge(shows)
