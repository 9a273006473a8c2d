# case: B529 mended
"""The Python package's `wait` and `waitaof` return at once, whatever their timeout.

A session sends every command but a blocking one inside `MULTI`, where `WAIT` does not wait. So
`session.wait(2, 5000)` says at once that only one backup has a write, though the other, which is paused for
half a second, has it well within the timeout. The control sends the same with redis-py.
"""

import signal
import threading
import time

import redis

import abreast
import commands_rig as rig
from cluster import Cluster


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    port, backup = nodes.base + primary, nodes.p[(primary + 1) % nodes.n]
    client = redis.Redis(port=port) if rig.IS_CONTROL else abreast.Cluster([f"127.0.0.1:{port}"]).session()
    client.set("album", "first")
    backup.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, backup.send_signal, [signal.SIGCONT]).start()
    time.sleep(0.05)
    client.set("album", "second")
    began = time.monotonic()
    try:
        result = client.wait(2, 5000)
    except redis.DataError as error:
        return False, f"it is refused: {error}"
    count = result if rig.IS_CONTROL else result.value
    return count != 2, f"wait(2, 5000) gave {count} after {time.monotonic() - began:.3f} s"


rig.run(scene)
