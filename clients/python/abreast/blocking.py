"""Commands that wait for data."""

from typing import TYPE_CHECKING, Any

from redis.client import NEVER_DECODE

from .commands import keyword, words

if TYPE_CHECKING:
    from .session import Session


def repeatable(session: "Session", args: tuple[Any, ...]) -> tuple[Any, ...]:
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
