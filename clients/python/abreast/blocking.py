"""Commands that wait for data."""

import math
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from redis.client import NEVER_DECODE

from .commands import keyword, words

if TYPE_CHECKING:
    from .session import Session

# The most seconds that one request waits. A connection may die unnoticed, and the request must then be sent again while
# the nodes remember its reply.
LONGEST_TURN = 60.0


def turns(session: "Session", args: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], float | None]]:
    """Requests that together wait as long as `args` says, each with its seconds, or with None if it does not wait."""
    found = _timeout(list(map(keyword, words(args))))
    if not found:
        yield args, None
        return
    (at, seconds, is_in_ms), request = found, list(words(_repeatable(session, args)))
    request[0] = keyword(request[0]).decode()
    left = seconds or math.inf
    end = time.monotonic() + left
    while left > 0:
        ms = math.ceil(min(left, LONGEST_TURN) * 1000)
        request[at], began = ms if is_in_ms else ms / 1000, time.monotonic()
        yield tuple(request), ms / 1000
        # An early nil is that of `CLIENT UNBLOCK`.
        if left <= LONGEST_TURN or time.monotonic() - began < 0.99 * LONGEST_TURN:
            return
        left = end - time.monotonic()


def _timeout(keywords: list[bytes]) -> tuple[int, float, bool] | None:
    """Its place, its seconds, and whether it is given in ms. None if there is none that a node would take."""
    is_in_ms = keywords[0] in (b"XREAD", b"XREADGROUP")
    at = 1 if is_in_ms or keywords[0] in (b"BLMPOP", b"BZMPOP") else len(keywords) - 1
    try:
        while is_in_ms and keywords[at] != b"BLOCK":
            at += {b"COUNT": 2, b"GROUP": 3, b"NOACK": 1}[keywords[at]]
        at += is_in_ms
        seconds = int(keywords[at]) / 1000 if is_in_ms else float(keywords[at])
    except (LookupError, ValueError):
        return None
    return (at, seconds, is_in_ms) if 0 <= seconds < math.inf else None


def _repeatable(session: "Session", args: tuple[Any, ...]) -> tuple[Any, ...]:
    """The command in a form that means the same if it is sent again.

    `XREAD`'s `$` is the stream's end at the time of asking, so asking a second node would skip entries.
    """
    request = list(words(args))
    keywords = list(map(keyword, request))
    if keywords[0] != b"XREAD" or b"STREAMS" not in keywords:
        return args
    first_key = keywords.index(b"STREAMS") + 1
    count = (len(request) - first_key) // 2
    ends = [at for at in range(first_key + count, len(request)) if keywords[at] == b"$"]
    if not ends:
        return args
    block = session.block()
    for at in ends:
        block.execute_command("XREVRANGE", request[at - count], "+", "-", "COUNT", 1, **{NEVER_DECODE: True})
    for at, newest in zip(ends, block.execute(on_primary=True).value, strict=True):
        request[at] = newest[0][0] if newest else "0-0"
    return ("XREAD", *request[1:])
