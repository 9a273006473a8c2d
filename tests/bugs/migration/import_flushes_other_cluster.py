# case: B311 mended
"""A member of cluster A is down, and its client address now belongs to the primary of cluster B, as when a machine or a
pod's address is used again. `import --flush` is given the address of one of A's running nodes. Promise (migrating.md):
"The cluster's address may be any node's", and exit 0 means that all was copied to it. B was never named, and must keep
its acknowledged writes. usage: import_flushes_other_cluster.py ABREAST [control]   (exit 1: the bug shows; in the
control B has addresses of its own)"""

from typing import Any

from cluster import Cluster
from moving_rig import ABREAST, CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for


def make_primary(cluster: Cluster, node: int) -> Any:
    if not wait_for(lambda: cluster.ready() == node or cluster.cli("switchover", node, "--to", f"n{node}") is None):
        no_scene("the switchover failed")
    return cluster.conn(node)


a, _ = new_cluster()
a_primary = make_primary(a, 1)
a.kill(0)
# B's last node gets the client port of A's first.
b = Cluster(ABREAST, CLUSTER_PORT - (50 if IS_CONTROL else 2))
b_primary = make_primary(b, 2)
b_primary.pipe([("SET", f"live:{i}", i) for i in range(1000)])

redis = Redis()
redis.pipe([("SET", "imported", 1), ("SAVE",)])
importer = Import(redis.file, "--flush", port=CLUSTER_PORT + 2)
code = importer.wait()
importer.show()
kept, copied = len(b_primary("KEYS", "live:*")), a_primary("DBSIZE")
is_bug = kept != 1000 or (code == 0 and copied != 1)
verdict(is_bug, f"exit {code}; A has {copied} of 1 imported keys, and B has {kept} of its own 1000")
