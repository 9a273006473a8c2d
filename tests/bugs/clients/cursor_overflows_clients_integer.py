#!/usr/bin/env python3
# case: B249 mended
"""SCAN's cursors pass 2^63. phpredis keeps one in a signed integer, so it lists half of the keys and never ends.
Should: every number that the server chooses fits a signed 64-bit integer and is exact as a double.
usage: THIS ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

import json
import re
import sys
from collections.abc import Iterator
from typing import Any

from cluster import Cluster
from rewind import judge

COUNT = 5000
LIMIT = 2**53


def scans_in_full(connection: Any, command: list[str], names_a_member: int) -> bool:
    """Whether a scan ends, and lists every name, with cursors that are all below the limit."""
    seen: set[bytes] = set()
    cursor = 0
    for _ in range(COUNT):
        text, page = connection(*command, cursor, "COUNT", 100, "MATCH", "name:*")
        seen.update(page[::names_a_member])
        cursor = int(text)
        if not 0 < cursor < LIMIT:
            break
    print(f"{command[0]} listed {len(seen)} of {COUNT}, and its last cursor was {cursor}")
    return cursor == 0 and len(seen) == COUNT


def numbers(reply: object) -> Iterator[int]:
    """The integers in a reply or a JSON value, and those that are whole words of its texts."""
    if isinstance(reply, int):
        yield reply
    elif isinstance(reply, bytes):
        yield from map(int, re.findall(rb"\b\d+\b", reply))
    elif isinstance(reply, dict):
        yield from numbers(list(reply.values()))
    elif isinstance(reply, list):
        for item in reply:
            yield from numbers(item)


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 17000, n=2, memory="512MiB")
    primary = cluster.ready()
    writer = cluster.conn(primary)
    names = [f"name:{n}" for n in range(COUNT)]
    assert writer("MSET", *(word for name in names for word in (name, 1))) == "OK"
    assert writer("HSET", "h", *(word for name in names for word in (name, 1))) == COUNT
    assert writer("ZADD", "z", *(word for name in names for word in (1, name))) == COUNT
    assert writer("SADD", "s", *names) == COUNT
    position = writer("POSITION")
    is_sound = True
    for node in (primary, 1 - primary):
        reader = cluster.conn(node)
        assert reader("AT", position, 10_000, "ZCARD", "z")[1] == COUNT
        for command, names_a_member in [(["SCAN"], 1), (["HSCAN", "h"], 2), (["SSCAN", "s"], 1), (["ZSCAN", "z"], 2)]:
            is_sound &= scans_in_full(reader, command, names_a_member)
        questions = "POSITION, HELLO, ROLE, TIME, INFO, CLIENT LIST, CONFIG GET *, SENTINEL MASTERS, "
        questions += "SENTINEL REPLICAS abreast, SENTINEL SENTINELS abreast"
        replies = {question: reader(*question.split()) for question in questions.split(", ")}
        replies |= {word: json.loads(reader("ABREAST", word)) for word in ("STATUS", "VERIFY")}
        for question, reply in replies.items():
            for number in (number for number in numbers(reply) if abs(number) >= LIMIT):
                print(f"{question} gave {number}")
                is_sound = False
    return not is_sound


judge(shows)
