# case: B329 mended
"""A source that takes no replicas and has no DUMP is imported. One of its keys has a name that is not UTF-8, such as a
binary UUID. The source is Abreast 0.2 if OLD_ABREAST names it, and otherwise a Redis with those commands removed.
Promise (migrating.md): such a server, "such as many hosted ones and Abreast 0.1 and 0.2, is read key by key". usage:
key_by_key_fails_on_binary_name.py ABREAST [control]   (exit 1: the bug shows; the control's name is in hexadecimal)"""

import os

from cluster import Cluster
from moving_rig import IS_CONTROL, Import, Redis, new_cluster, verdict

UUID, OLD_PORT = "9f1c2e84d7a04b6f8c35e0aa41d2f7b3", 17200

cluster, primary = new_cluster()
if "OLD_ABREAST" in os.environ:
    old = Cluster(os.environ["OLD_ABREAST"], OLD_PORT)
    node = old.ready()
    source, url = old.conn(node), f"redis://127.0.0.1:{OLD_PORT + node}"
else:
    source = Redis(options=[word for name in ("SYNC", "PSYNC", "DUMP") for word in ("--rename-command", name, "")])
    url = source.url
name = b"user:" + (UUID.encode() if IS_CONTROL else bytes.fromhex(UUID))
source.pipe([("SET", name, "ann")] + [("SET", f"key:{i}", i) for i in range(99)])

importer = Import(url)
code = importer.wait()
importer.show()
keys = primary("DBSIZE")
verdict(code != 0 or keys != 100, f"exit {code}, with {keys} of 100 keys")
