#!/usr/bin/env python3
# case: B381 mended
"""A read-only script of about 3 s runs on the primary, while writes cause a checkpoint every second or so. It reads
keys that have short times to live. It is refused with "could not finish on one prefix", however often it is sent.
Should (runbooks.md): "After two attempts a read uses the last checkpoint's files, which is slower but cannot be
overtaken." usage: slow_read_among_deadlines_refused.py ABREAST [control]   (exit 1: the bug shows; control: the keys
live for an hour)"""

import itertools
import threading
import time

from clocks_rig import judge
from cluster import Cluster, Err

READS = 4
REPORT = """
local began, sessions = redis.call('TIME')[1], 0
while redis.call('TIME')[1] - began < 4 do
    for i = 1, 1e6 do end
    sessions = 0
    for i = 0, 499 do sessions = sessions + redis.call('EXISTS', 'session:' .. i) end
end
return sessions
"""


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 24100, oom_mib=2048)
    primary, done = cluster.ready(), threading.Event()

    def write() -> None:
        writer, picture, ttl_ms = cluster.conn(primary), "x" * 200_000, 3_600_000 if is_control else 300
        for number in itertools.takewhile(lambda _: not done.wait(0.002), itertools.count()):
            writer.pipe(
                [("SET", f"picture:{number % 20}", picture), ("SET", f"session:{number % 500}", 1, "PX", ttl_ms)]
            )

    (thread := threading.Thread(target=write, daemon=True)).start()
    time.sleep(2)
    replies = [cluster.conn(primary, 60)("EVAL_RO", REPORT, 0) for _ in range(READS)]
    done.set()
    thread.join()
    refused = [reply for reply in replies if isinstance(reply, Err) and "one prefix" in reply]
    print(f"{len(refused)} of {READS} slow reads could not finish on one prefix: {set(replies)}")
    return refused


judge(shows)
