#!/usr/bin/env python3
# case: B238 mended
"""redis-py 6.0 to 8.1 asks a silent Sentinel again and again, with pauses, before it asks the next.
Should: with the settings of docs/use/clients.md, which are read from there, it asks once.
usage: SCRIPT ABREAST [as-installed]   (exit 1: the bug shows). Without `as-installed` the Sentinels' clients retry by default, as in those versions."""

from cluster import *
import socket
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from paths import ROOT

cl = Cluster(sys.argv[1], 7400, n=4)
if cl.ready() is None:
    sys.exit(2)
if "as-installed" not in sys.argv:
    real = redis.Sentinel
    redis.Sentinel = lambda nodes, sentinel_kwargs, **rest: real(nodes, sentinel_kwargs={"retry": Retry(NoBackoff(), 3), **sentinel_kwargs}, **rest)
silent = socket.create_server(("127.0.0.1", 0), backlog=64)
page = (ROOT / "docs/use/clients.md").read_text().partition("### redis-py")[2]
code = page.partition("```python")[2].partition("primary, backup =")[0]
nodes = [silent.getsockname(), *(("127.0.0.1", 7400 + i) for i in range(4))]
exec("\n".join(line for line in code.splitlines() if not line.startswith("nodes =")))
try:
    sentinel.discover_master("abreast")
except redis.RedisError:
    sys.exit(2)
silent.setblocking(False)
asked = 0
try:
    while silent.accept():
        asked += 1
except BlockingIOError:
    print(f"redis-py {redis.__version__} made {asked} connections to the silent Sentinel")
sys.exit(2 if asked == 0 else int(asked > 1))
