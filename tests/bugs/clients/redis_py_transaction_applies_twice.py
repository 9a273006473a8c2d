#!/usr/bin/env python3
# case: B105 mended
# case: B130 mended -- wording
"""redis-py applies a watched block twice, though it has been told not to send commands again.

If a connection that watches a key breaks, redis-py raises WatchError, even when EXEC has been sent. `Redis.transaction`, and the
usual `except WatchError` loop, take that for "did not run" and run the block again on the new primary. Forty threads each append
numbers to a list of their own, each number in one call, and the primary is killed.

Should: with the function that docs/use/clients.md gives, which is read from there, no write is applied twice.

With `wording` it only checks that the function knows the error as redis-py 5 words it (B130).

usage: redis_py_transaction_applies_twice.py PROGRAM [earlier|wording]     earlier: with redis-py's own `transaction`. Needs redis-py.
"""

import contextlib, itertools, pathlib, re, sys, threading, time
from cluster import Cluster
from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.retry import Retry
from paths import ROOT

cluster = Cluster(sys.argv[1], 7400)
nodes = [("127.0.0.1", 7400 + i) for i in range(3)]
sentinel = Sentinel(nodes, sentinel_kwargs={"socket_timeout": 1}, socket_timeout=5, retry=Retry(NoBackoff(), 0))
primary = sentinel.master_for("abreast")
page = (ROOT / "docs/use/clients.md").read_text()
exec(re.search(r"```python\n(from redis import WatchError.*?)```", page, re.S)[1])
if "earlier" in sys.argv:
    transaction = lambda client, *arguments: client.transaction(*arguments)

if "wording" in sys.argv:
    errors = [WatchError("A ConnectionError occurred on while watching one or more keys")]

    def break_once(pipe):
        if errors:
            raise errors.pop()

    if cluster.ready() is None:
        sys.exit(2)
    with contextlib.suppress(WatchError):
        transaction(primary, break_once, "key")
        sys.exit("the block was run again")
    sys.exit(0)


def append(key):
    for number in itertools.count():
        try:
            transaction(primary, lambda pipe: (pipe.multi(), pipe.rpush(key, number)), key)
        except RedisError:
            time.sleep(0.05)


old = cluster.ready()
for i in range(40):
    threading.Thread(target=append, args=(f"list{i}",), daemon=True).start()
for kill in range(1, 5):
    if old is None:
        sys.exit(2)
    time.sleep(1)
    cluster.kill(old)
    new = cluster.primary()
    time.sleep(2)
    lists = cluster.conn(new).pipe([["LRANGE", f"list{i}", 0, -1] for i in range(40)])
    twice = sum(len(numbers) - len(set(numbers)) for numbers in lists)
    print(f"kill {kill}: {twice} of {sum(map(len, lists))} writes were applied twice")
    if twice:
        sys.exit(1)
    cluster.start(old)
    old = cluster.ready()
