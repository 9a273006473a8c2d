#!/usr/bin/env python3
"""Copies every key, with its deadline, from one server that speaks Redis's protocol to another.

usage: copy-keys.py redis://[USER:PASSWORD@]SOURCE:PORT redis://[USER:PASSWORD@]TARGET:PORT

It needs redis-py, and the target's primary. It is no snapshot: stop all writes to the source first.
It replaces each key whole, so if it fails it can be run again.

It copies every database, and the libraries of functions. If the source's URL ends in /NUMBER, it copies
only that database, into the one that the target's URL names.
It names all that it had to leave behind or that the target cannot use, and then exits with 1.
"""

import sys
from urllib.parse import urlsplit

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PAGE = 500
# One write may have 64 MiB, and a page may have more.
WRITE_BYTES = 1 << 20
HYPERLOGLOG = (b"HYLL\0\0\0\0", b"HYLL\1\0\0\0")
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
    """Returns what the target lacks of the key, if anything."""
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
            if value.startswith(HYPERLOGLOG) and is_refused(target, "PFCOUNT", key):
                return "is a HyperLogLog: its bytes were copied, but the target cannot count it"
    elif kind in COMMANDS:
        read, add = COMMANDS[kind]
        for batch in batches(rows(source, read, key)):
            write(add, key, *batch)
    elif kind != b"none":
        return f"is a {kind.decode()}, and was not copied"


def is_refused(server, *command):
    try:
        server.execute_command(*command)
    except redis.ResponseError as error:
        return str(error)


def connect(url, database=None):
    if database is not None:
        url = urlsplit(url)._replace(path=f"/{database}").geturl()
    # A push that was sent again could be applied twice.
    return redis.Redis.from_url(url, protocol=2, retry=Retry(NoBackoff(), 0))


def copy_functions(source, target):
    """Yields what the target refuses."""
    try:
        libraries = source.execute_command("FUNCTION", "LIST", "WITHCODE")
    except redis.ResponseError as error:
        if not str(error).startswith("unknown command"):
            yield f"the source's functions could not be listed: {error}"
        return
    for library in (dict(zip(fields[::2], fields[1::2])) for fields in libraries):
        if why := is_refused(target, "FUNCTION", "LOAD", "REPLACE", library[b"library_code"]):
            yield f"the library of functions {library[b'library_name']!r} was not copied: {why}"


def copy_all(source_url, target_url):
    """Yields each thing that the target lacks afterwards, in words."""
    source, target = connect(source_url), connect(target_url)
    info = source.info()
    if info.get("cluster_enabled"):
        yield "the source is one node of a Redis Cluster, and the other shards' keys were not copied"
    chosen = urlsplit(source_url).path.strip("/")
    numbers = {0} | {int(name[2:]) for name in info if name[:2] == "db" and name[2:].isdigit()}
    count = 0
    for number in [int(chosen)] if chosen else sorted(numbers):
        into = connect(target_url, number) if number and not chosen else target
        sizes = info.get(f"db{number}", {})
        if why := is_refused(into, "DBSIZE"):
            yield f"database {number}, with {sizes.get('keys', 0)} keys, was not copied: {why}"
            continue
        if hashes := sizes.get("subexpiry") or sizes.get("keys_with_volatile_items"):
            yield f"{hashes} hashes of database {number} have fields with deadlines, and those deadlines were not copied"
        database = connect(source_url, number)
        for key in database.scan_iter(count=PAGE):
            if lack := copy(database, into, key):
                yield f"{key!r} in database {number} {lack}"
            else:
                count += 1
    yield from copy_functions(source, target)
    print(f"copied {count} keys")
    if chosen and (others := [number for number in sorted(numbers) if number != int(chosen) and f"db{number}" in info]):
        print(f"only database {chosen} was asked for: the source also has keys in databases {others}")


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    lacks = 0
    for lacks, lack in enumerate(copy_all(*sys.argv[1:]), 1):
        print(lack, file=sys.stderr)
    sys.exit("the copy is incomplete: see above" if lacks else 0)


main()
