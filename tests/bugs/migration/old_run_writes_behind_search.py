# case: B618 mended
"""A second run searches for the first one's leftovers before it shuts that run out, so deleted keys come back.

A server's load is slow, and seems dead, as after a lost ssh session. The source deletes its sessions. The operator
runs the import again with --replace, since the cluster has a key of its own. That run deletes what only the first
snapshot had, but the first run's lanes go on writing behind its scan. It exits with 0, and names nothing.

Promise (migrating.md): "What only the first snapshot had is deleted, or is named".

usage: old_run_writes_behind_search.py ABREAST [control]     (the control ends the first run and its links first)
"""

import contextlib
import socket
import threading
import time

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for
from proxy import hang_up, start_proxy, until

PROXY_PORT = 17140
is_cut = threading.Event()


def slowly(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(2000)) and not is_cut.is_set():
            sink.sendall(data)
            time.sleep(len(data) / 15_000)
    hang_up(source, sink)


cluster, client = new_cluster()
start_proxy(PROXY_PORT, CLUSTER_PORT + cluster.primary(), slowly, until(is_cut.is_set))
redis = Redis()
redis("SET", "kept", 1)
redis("EVAL", "for i = 1, 100000 do redis.call('SET', 'session:' .. i, i) end", 0)

first = Import(redis.url, port=PROXY_PORT)
if not wait_for(lambda: client("DBSIZE") > 10_000) or first.has_ended():
    no_scene(f"the first run is not loading: {first.output}")
client("SET", "own", 1)
if IS_CONTROL:
    first.kill()
    is_cut.set()
    time.sleep(1)
redis("EVAL", "for i = 1, 100000 do redis.call('DEL', 'session:' .. i) end", 0)

second = Import(redis.url, "--replace")
code = second.wait()
second.show()
extra = set(client("KEYS", "*")) - set(redis("KEYS", "*")) - {b"own"}
verdict(code == 0 and extra, f"exit code {code}, and the cluster has {len(extra)} keys that the source had deleted")
