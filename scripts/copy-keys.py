#!/usr/bin/env python3
"""Copies every key, with its deadline, from one server that speaks Redis's protocol to another.

usage: copy-keys.py redis://[USER:PASSWORD@]SOURCE:PORT redis://[USER:PASSWORD@]TARGET:PORT

It needs redis-py, and the target's primary. It is no snapshot: stop all writes to the source first.
It replaces each key whole, so if it fails it can be run again.
"""

import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PAGE = 500
# One write may have 64 MiB, and a page may have more.
WRITE_BYTES = 1 << 20
# For each type of collection, the commands that read a page of it and that add to it.
COMMANDS = {
    b"hash": ("HSCAN", "HSET"),
    b"set": ("SSCAN", "SADD"),
    b"zset": ("ZSCAN", "ZADD"),
    b"list": ("LRANGE", "RPUSH"),
}


def rows(source, read, key):
    """Each member of a collection, as the arguments that add it."""
    place, count = 0, PAGE
    while True:
        try:
            if read == "LRANGE":
                page = source.lrange(key, place, place + count - 1)
                place = place + len(page) if page else 0
            else:
                place, page = getattr(source, read.lower())(key, place, count=count)
        except redis.ResponseError:
            # The reply may have been too large.
            if count == 1:
                raise
            count //= 2
            continue
        if read == "HSCAN":
            yield from page.items()
        elif read == "ZSCAN":
            yield from ((repr(score), member) for member, score in page)
        else:
            yield from ((member,) for member in page)
        if place == 0:
            return


def batches(rows):
    """The rows' arguments, joined into requests of a modest size."""
    batch, size = [], 0
    for row in rows:
        row_size = sum(map(len, row))
        if len(batch) >= PAGE or batch and size + row_size > WRITE_BYTES:
            yield batch
            batch, size = [], 0
        batch += row
        size += row_size
    if batch:
        yield batch


def copy(source, target, key):
    kind, deadline = source.pipeline().type(key).pexpiretime(key).execute()

    def write(*command):
        # One block, or a copy that is cut short could leave the key without its deadline.
        block = target.pipeline().execute_command(*command)
        if deadline >= 0:
            block.pexpireat(key, deadline)
        block.execute()

    target.delete(key)
    if kind == b"string":
        if (value := source.get(key)) is not None:
            write("SET", key, value)
    elif kind in COMMANDS:
        read, add = COMMANDS[kind]
        for batch in batches(rows(source, read, key)):
            write(add, key, *batch)
    elif kind != b"none":
        sys.exit(f"{key!r} is a {kind.decode()}, which Abreast does not have")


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
