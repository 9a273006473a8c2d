# case: B567 mended
"""The Python package raises "max number of clients reached" at its caller, and asks no other node.

One backup is at `--max-clients`, and the package has to connect to it again, as after a restart. The other two nodes
are well. Since B514 a connection's parser turns every error into a `ResponseError`, and it stays so when that
connection is opened again. So the refusal of its `HELLO` is no longer a `ConnectionError`, and is taken for the
command's own reply. Every read whose turn falls on that backup fails, for as long as it is full.

usage: python_full_node_fails_requests.py ABREAST [control]   (control: the package has not connected before)
"""

import time

import redis

import abreast
import commands_rig as rig
from cluster import Cluster


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    backup = (primary + 1) % 3
    session = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)], protocol=3).session()
    for _ in range(0 if rig.IS_CONTROL else 6):
        session.get("album")
    nodes.kill(backup)
    nodes.start(backup)
    nodes.ready()
    time.sleep(1)
    crowd = [nodes.conn(backup) for _ in range(25)]
    assert "max number" in crowd[-1].read()
    errors = []
    for _ in range(20):
        try:
            session.get("album")
        except redis.RedisError as error:
            errors.append(f"{type(error).__name__}: {error}")
    return errors, f"{len(errors)} of 20 reads failed: {set(errors)}"


rig.run(scene, extra=["--max-clients", "20"])
