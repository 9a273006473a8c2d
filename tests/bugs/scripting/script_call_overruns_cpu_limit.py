#!/usr/bin/env python3
# case: B275 mended
"""A script passes one long string thousands of times to one command. With a CPU limit of 0.7 s it must be answered
within 12 s. usage: script_call_overruns_cpu_limit.py ABREAST [control]   (exit 1: the bug shows; `control` passes it
once)"""

import sys

from cluster import Cluster

cl = Cluster(sys.argv[1], 17200, n=2, memory="128MiB", extra=["--max-cpu-ms", "700"])
SCRIPT = (
    "local s = string.rep('x', 5e7) local t = {} for i = 1, tonumber(ARGV[1]) do t[i] = s end "
    "return redis.call('exists', unpack(t))"
)
try:
    print("answered:", cl.conn(cl.ready(), 12)("EVAL", SCRIPT, 0, 1 if "control" in sys.argv else 7000))
except TimeoutError:
    print("no reply in 12 s")
    sys.exit(1)
