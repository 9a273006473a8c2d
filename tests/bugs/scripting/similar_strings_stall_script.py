# case: B386 mended
"""A script that reads many long strings which are alike takes quadratic time, and is refused.

A list has 100,000 JSON jobs of 447 bytes that differ in their ids. The script only counts the reply of
one `LRANGE`. Redis 7.0 and 8 take 0.4 s. Abreast uses 30 s of CPU, and answers "too much work".
features.md promises Redis's scripts "with the same replies", and commands.md that "a command costs what
Redis documents, within a logarithm". In the control the jobs have the same size, and differ throughout.
"""

import json
import os
import time
from typing import Any

import commands_rig as rig
from cluster import Cluster, Conn

COUNT = 100_000
ARGUMENTS = {
    "template": "welcome",
    "locale": "en-GB",
    "from": "hello@example.com",
    "subject": "Welcome to our service",
    "track_opens": True,
    "track_clicks": False,
    "campaign": "spring-2027",
    "tags": ["onboarding", "transactional", "new-user"],
    "reply_to": "support@example.com",
    "unsubscribe": "https://example.com/unsubscribe",
    "priority": "normal",
    "attempts": 25,
}


def job(number: int) -> Any:
    head = {"id": 1_000_000 + number, "class": "SendWelcomeEmailJob", "queue": "default", "retry": True}
    return json.dumps(head | {"args": ARGUMENTS})


def noise(_number: object, size: int = len(job(0))) -> Any:
    return os.urandom(size)


def count_in_script(client: Conn, key: str, element: Any) -> Any:
    for start in range(0, COUNT, 5000):
        assert client("RPUSH", key, *map(element, range(start, start + 5000))) == start + 5000
    began = time.monotonic()
    reply = client("EVAL", "return #redis.call('lrange', KEYS[1], 0, -1)", 1, key)
    return reply, time.monotonic() - began


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary, timeout=150)
    reply, usual = count_in_script(client, "noise", noise)
    assert reply == COUNT, reply
    reply, took = count_in_script(client, "jobs", noise if rig.IS_CONTROL else job)
    is_wrong = reply != COUNT or took > max(5, 15 * usual)
    return is_wrong, f"the script gave {reply!r} after {took:.1f} s; on random strings it took {usual:.1f} s"


rig.run(scene, memory="256MiB")
