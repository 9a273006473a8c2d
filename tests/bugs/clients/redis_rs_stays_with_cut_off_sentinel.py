#!/usr/bin/env python3
# case: B229 mended
"""redis-rs believes the first Sentinel that gives no error. One that is cut off answers `SENTINEL masters` and `SENTINEL slaves`
with `s_down`, so the client finds neither the primary nor a backup for as long as the cut lasts. This speaks redis-rs 0.32's commands.
Should: it finds both. And redis-py, which before version 8 goes on to the next Sentinel only after a `ConnectionError`, still does.
usage: SCRIPT ABREAST   (exit 1: the bug shows). Needs redis-py and gcc."""

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from links import *
from rewind import judge

SENTINEL = BASE + 50


class WithSentinels(Linked):
    def start(s, i):
        s.extra = ["--sentinel-listen", f"127.0.0.1:{SENTINEL + i}"]
        super().start(i)


def redis_rs_finds(*question):
    replies = (Conn(SENTINEL + i)("SENTINEL", *question) for i in range(3))
    nodes = [dict(zip(node[::2], node[1::2])) for node in next((it for it in replies if not isinstance(it, Err)), [])]
    return [int(node[b"port"]) - BASE for node in nodes if b"s_down" not in node[b"flags"]]


def stops_older_redis_py(port):
    try:
        redis.Redis("127.0.0.1", port, retry=Retry(NoBackoff(), 0)).sentinel_masters()
    except redis.RedisError as error:
        return not isinstance(error, redis.ConnectionError)
    return False


def shows():
    cl = WithSentinels(sys.argv[1])
    cl.lead(1)
    cut.add(0)
    end = time.time() + 10
    while not isinstance(Conn(SENTINEL)("SENTINEL", "master", "abreast"), Err):
        assert time.time() < end
        time.sleep(0.1)
    end = time.time() + 10
    while not all(found := [redis_rs_finds("MASTERS"), redis_rs_finds("SLAVES", "abreast")]) and time.time() < end:
        time.sleep(0.1)
    stops = [stops_older_redis_py(port) for port in (BASE, SENTINEL)]
    print(f"redis-rs finds the primary and backups {found}; an older redis-py stops at the data and Sentinel ports: {stops}")
    assert cl.primary() in (1, 2)
    return not all(found) or any(stops)


judge(shows)
