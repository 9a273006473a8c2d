# case: B387 mended
"""After one `LREM` has cut a large list in many places, a second takes quadratic time and is refused.

A list has 300,000 elements of 100 bytes. One `LREM` removes every fourth, and another two thirds of the
rest. Redis needs well under a second for each. Here the second uses 30 s of CPU, and gets "too much work".
commands.md: "A command costs what Redis documents, within a logarithm ... That holds however large its
key is, whatever was deleted from it". The control builds the same list without the first `LREM`.
"""

import time
from typing import Any

import commands_rig as rig
from cluster import Cluster

GROUPS = 75_000


def element(text: str) -> Any:
    return text.ljust(100, ".")


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary, timeout=150)
    failed, done = element("failed"), element("done")
    repeated = [done, done] if rig.IS_CONTROL else [failed, done, done]
    for start in range(0, GROUPS, 5000):
        groups = ([*repeated, element(f"job {number}")] for number in range(start, start + 5000))
        assert isinstance(client("RPUSH", "jobs", *(it for group in groups for it in group)), int)
    assert rig.IS_CONTROL or client("LREM", "jobs", 0, failed) == GROUPS
    assert client("LLEN", "jobs") == 3 * GROUPS

    began = time.monotonic()
    reply = client("LREM", "jobs", 0, done)
    took = time.monotonic() - began
    return reply != 2 * GROUPS or took > 10, f"LREM on {3 * GROUPS} elements gave {reply!r} after {took:.1f} s"


rig.run(scene, memory="256MiB")
