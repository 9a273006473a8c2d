#!/usr/bin/env python3
# case: B253 mended
"""A subscription is confirmed, though nothing can ever be published to it.
Should: it is refused, or the request that would give it a message in Redis does so here.
usage: SCRIPT ABREAST   (exit 1: the bug shows)"""

import sys

from cluster import Cluster, Err
from rewind import judge

SUBSCRIPTIONS_AND_CAUSES = [
    ("SUBSCRIBE albums", "PUBLISH albums new"),
    ("PSUBSCRIBE __keyspace@0__:*", "HSET photo:1 title x"),
    ("SUBSCRIBE __keyevent@0__:del", "DEL photo:1"),
]


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2, memory="256MiB")
    primary = cluster.ready()
    writer, silent = cluster.conn(primary), []
    writer("CONFIG", "SET", "notify-keyspace-events", "KEA")
    for subscription, cause in SUBSCRIPTIONS_AND_CAUSES:
        listener = cluster.conn(1 - primary, 10)
        if not isinstance(listener(*subscription.split()), Err):
            writer(*cause.split())
            try:
                listener.read()
            except TimeoutError:
                silent.append(subscription)
    print("confirmed, and silent:", silent)
    return bool(silent)


judge(shows)
