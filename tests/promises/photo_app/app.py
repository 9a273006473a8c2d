"""A photo application on stock redis-py: app.py sentinel|cluster USER PASSWORD SECONDS HOST:PORT...

It prints a line of JSON for each comment and each page. Only `connect` knows that there are backups.
"""

import itertools
import json
import os
import sys
import time
from typing import Any

from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import MasterDownError, RedisClusterException
from redis.retry import Retry

mode, user, password, seconds, *addresses = sys.argv[1:]


def connect() -> tuple[Any, Any]:
    """The clients for writing and for reading, with the manual's settings."""
    nodes = [(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    login = {"username": user, "password": password}
    if mode == "cluster":
        strategy = LoadBalancingStrategy.ROUND_ROBIN_REPLICAS
        starts = [ClusterNode(*node) for node in nodes]
        client = RedisCluster(startup_nodes=starts, socket_timeout=5, load_balancing_strategy=strategy, **login)
        return client, client
    once = {"retry": Retry(NoBackoff(), 0), **login}
    sentinel = Sentinel(
        nodes, sentinel_kwargs={"socket_timeout": 1, **once}, socket_timeout=5, retry_on_error=[MasterDownError], **once
    )
    return sentinel.master_for("abreast"), sentinel.slave_for("abreast")


writer, reader = connect()
album, end = f"app:{os.getpid()}:comments", time.time() + float(seconds)
for comment in itertools.takewhile(lambda _: time.time() < end, itertools.count(1)):
    try:
        writer.zadd(album, {f"Nice picture, number {comment}": comment})
        print(json.dumps({"time": time.time(), "wrote": comment}))
        for _ in range(2):
            page = reader.zrevrangebyscore(album, "+inf", 0, start=0, num=20, withscores=True)
            print(json.dumps({"time": time.time(), "saw": page[0][1] if page else 0}))
    except (RedisError, RedisClusterException) as error:
        print(json.dumps({"time": time.time(), "error": type(error).__name__}))
        time.sleep(0.1)
    time.sleep(0.01)
