# case: B388 mended
"""Each `FUNCTION LOAD` takes time in proportion to the libraries that are loaded already.

Of 8,000 one-line libraries, the last 500 take dozens of times as long as the first 500. In Redis each
thousand takes 0.01 s. commands.md: "A command costs what Redis documents, within a logarithm", and Redis
documents O(1). The control deletes each batch after loading it.
"""

import time

import commands_rig as rig
from cluster import Cluster

BATCH, BATCHES = 500, 16


def library(number: int) -> str:
    return f"#!lua name=lib{number}\nredis.register_function('f{number}', function() return 1 end)"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, times = nodes.conn(primary, timeout=100), []
    for start in range(0, BATCH * BATCHES, BATCH):
        numbers, began = range(start, start + BATCH), time.monotonic()
        names = client.pipe([["FUNCTION", "LOAD", library(number)] for number in numbers])
        times.append(time.monotonic() - began)
        assert names == [b"lib%d" % number for number in numbers]
        assert not rig.IS_CONTROL or client("FUNCTION", "FLUSH") == "OK"
    first, last = times[0], min(times[-3:])
    return last > max(0.5, 8 * first), f"{BATCH} loads took {first:.2f} s at first, and {last:.2f} s at the end"


rig.run(scene)
