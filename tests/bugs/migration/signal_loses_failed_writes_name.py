# case: B519 mended
"""The cut-over's signal interrupts the importer's read of a reply, so a write that failed is counted but not named.

usage: signal_loses_failed_writes_name.py ABREAST [control]

A proxy holds the reply back until the signal has come. In the control the signal comes after the reply.
"""

import time

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, tap, verdict, wait_for

nodes, cluster = new_cluster(n=2)
redis = Redis()
redis("SET", "total", 1)
seen: list[bytes] = []


def signal_before_reply(data: bytes) -> None:
    if b"a client has changed" in data:
        if not IS_CONTROL:
            time.sleep(0.3)
            importer.process.terminate()
            wait_for(lambda: "last writes" in importer.output)
        seen.append(data)


importer = Import(redis.url, "--follow", port=tap(CLUSTER_PORT + nodes.primary(), signal_before_reply))
if not importer.follows():
    no_scene(importer.output)
cluster("DEL", "total")
redis.pipe([["INCR", "total"], ["WAIT", 1, 3000]])
if not wait_for(lambda: seen):
    no_scene("the write did not fail")
code = importer.cut_over() if IS_CONTROL else importer.wait()
importer.show()
verdict('INCR "total"' not in importer.output, f"exit {code}")
