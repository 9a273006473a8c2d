#!/usr/bin/env python3
"""Copies every key, with its deadline, from one server that speaks Redis's protocol to another.

usage: copy-keys.py redis://[USER:PASSWORD@]SOURCE:PORT redis://[USER:PASSWORD@]TARGET:PORT

It needs redis-py, and the target's primary. It is no snapshot: stop all writes to the source first.
It replaces each key whole, so if it fails it can be run again.
"""

import itertools
import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PAGE = 500


def pages(scan, key):
    """The replies of a scan of a collection."""
    cursor = 0
    while True:
        cursor, page = scan(key, cursor, count=PAGE)
        if page:
            yield page
        if cursor == 0:
            return


def copy(source, target, key):
    kind, deadline = source.pipeline().type(key).pexpiretime(key).execute()
    target.delete(key)
    if kind == b"string":
        if (value := source.get(key)) is not None:
            target.set(key, value)
    elif kind == b"hash":
        for page in pages(source.hscan, key):
            target.hset(key, mapping=page)
    elif kind == b"set":
        for page in pages(source.sscan, key):
            target.sadd(key, *page)
    elif kind == b"zset":
        for page in pages(source.zscan, key):
            target.zadd(key, dict(page))
    elif kind == b"list":
        for start in itertools.count(0, PAGE):
            if not (page := source.lrange(key, start, start + PAGE - 1)):
                break
            target.rpush(key, *page)
    elif kind != b"none":
        sys.exit(f"{key!r} is a {kind.decode()}, which Abreast does not have")
    if deadline >= 0:
        target.pexpireat(key, deadline)


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    # A push that was sent again could be applied twice.
    options = {"protocol": 2, "retry": Retry(NoBackoff(), 0)}
    source, target = (redis.Redis.from_url(url, **options) for url in sys.argv[1:])
    count = 0
    for count, key in enumerate(source.scan_iter(count=PAGE), 1):
        copy(source, target, key)
    print(f"copied {count} keys")


main()
