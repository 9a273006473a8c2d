# case: B308 mended
"""Commands that read a key and may also write send no `keymiss` when it is absent.

Redis 7.0 sends one for each of these. features.md: "The letters and events are those of Redis 7.0", and its
list of the cases in which `keymiss` is dropped lacks this one. The control sends their read-only kin.
"""

import time

import commands_rig as rig
from cluster import Cluster

WRITES = ["GETEX {} EX 60", "GETDEL {}", "GETSET {} v", "SET {} v GET", "COPY {} copy", "SUNIONSTORE union {}"]
READS = ["GET {}", "STRLEN {}", "EXISTS {}", "SUNION {}"]
CHANNEL = "__keyevent@0__:keymiss"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, listener = nodes.conn(primary), nodes.conn(primary)
    assert client("CONFIG", "SET", "notify-keyspace-events", "Em") == "OK"
    listener("SUBSCRIBE", CHANNEL)
    requests = READS if rig.IS_CONTROL else WRITES
    names = [request.split()[0] for request in requests]
    for name, request in zip(names, requests, strict=False):
        client(*request.format(name).split())
    time.sleep(1)
    client("GET", "end")
    heard = set(iter(lambda: listener.read()[2].decode(), "end"))
    silent = [name for name in names if name not in heard]
    return bool(silent), f"{len(silent)} of {len(names)} commands sent no keymiss: {silent}"


rig.run(scene)
