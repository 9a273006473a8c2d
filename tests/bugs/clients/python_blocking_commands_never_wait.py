#!/usr/bin/env python3
# case: B345 mended
"""A worker calls `session.blpop("jobs", timeout=0)`, which means "wait for ever", and a job is pushed a second later.

The promise (clients/python/README.md): a session "has redis-py's methods for the data commands", and its Limits name
only WATCH and asyncio. So the call must give the job, or else be refused. In Redis it can never give nil. Needs
redis-py.

usage: python_blocking_commands_never_wait.py ABREAST [control]   (control: the job is there already)
"""

import sys
import threading
import time

import redis

import abreast
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
primary = nodes.ready()
session = abreast.Cluster([f"127.0.0.1:{nodes.base + primary}"]).session()
session.delete("jobs")
push = threading.Timer(1, nodes.conn(primary), ["RPUSH", "jobs", "resize"])
push.start()
if "control" in sys.argv:
    push.join()
began = time.monotonic()
try:
    got = session.blpop("jobs", timeout=0).value
except (redis.RedisError, AttributeError) as refusal:
    got = refusal
print(f"blpop with no time limit gave {got!r} after {time.monotonic() - began:.3f} s")
sys.exit(int(got is None))
