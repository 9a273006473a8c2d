"""photos.py HOST:PORT…: a photo site that knows nothing of Abreast. Its users must see their own comments.

Only the connection settings are ours. It prints a line for each comment that a user has posted and then seen.
"""

import itertools
import os
import sys
import time
from collections.abc import Callable
from typing import Any

from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.exceptions import MasterDownError
from redis.retry import Retry


def connect() -> tuple[Any, Any]:
    nodes = [(host, int(port)) for host, port in (address.split(":") for address in sys.argv[1:])]
    login = {"username": "photos", "password": os.environ["PASSWORD"]}
    sentinel = Sentinel(
        nodes,
        sentinel_kwargs={"socket_timeout": 1, "retry": Retry(NoBackoff(), 0), **login},
        socket_timeout=5,
        retry=Retry(NoBackoff(), 0),
        retry_on_error=[MasterDownError],
        decode_responses=True,
        **login,
    )
    return sentinel.master_for("abreast"), sentinel.slave_for("abreast")


class WebServer:
    def __init__(self) -> None:
        self.primary, self.replica = connect()

    def post(self, album: int, number: int) -> None:
        post = self.primary.pipeline().set(f"comment:{number}", f"text {number}")
        post.zadd(f"comments:{album}", {number: number}).sadd("numbers", number).execute()

    def page(self, album: int) -> object:
        newest = self.replica.zrevrange(f"comments:{album}", 0, 19)
        texts = self.replica.mget([f"comment:{number}" for number in newest] or ["none"])
        header = self.replica.pipeline().zscore(f"comments:{album}", (newest or [0])[0]).scard("numbers").execute()
        return texts[0], header, self.primary.scard("numbers")


def with_retries(request: Callable[..., object], *args: int) -> object:
    while True:
        try:
            return request(*args)
        except RedisError as error:
            print(repr(error), file=sys.stderr)
            time.sleep(0.05)


servers = [WebServer() for _ in range(3)]
for number in itertools.count(1):
    album = number % 7
    with_retries(servers[number % 3].post, album, number)
    page = with_retries(servers[(number + 1) % 3].page, album)
    assert page == (f"text {number}", [number, number], number), f"after comment {number} the page has {page}"
    print(number, flush=True)
