# case: B666 mended -- no-nodes
# case: B666 mended -- replica
# case: B666 mended -- snapshot
# case: B666 mended -- control
# case: B667 mended -- slotless
"""An import from a node of a Redis Cluster with `cluster_size:1` exits with 0, though another node has keys.

usage: only_shard_lacks_keys.py ABREAST slotless|no-nodes|replica|snapshot|control [REDIS]

The cluster has a master with all the slots, its replica, and a new master with none.

- slotless: the source is the new master.
- no-nodes: a slot is half moved, and the source's user may run CLUSTER INFO, but not CLUSTER NODES.
- replica: a slot is half moved, and the source is the replica, which is not told so.
- snapshot: the slot is half moved after a plain import has looked for shards, and before it gets its snapshot.

In the control nothing moves, and imports from the master and from its replica must both succeed.
"""

import sys

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, tap, verdict, wait_for

SCENE, PROGRAM = sys.argv[2], [*sys.argv, "redis-server"][3]
KEYS = [f"{{user}}:{number}" for number in range(100)]


def move_half() -> None:
    slot = old("CLUSTER", "KEYSLOT", KEYS[0])
    new("CLUSTER", "SETSLOT", slot, "IMPORTING", old("CLUSTER", "MYID"))
    old("CLUSTER", "SETSLOT", slot, "MIGRATING", new("CLUSTER", "MYID"))
    old("MIGRATE", "127.0.0.1", new.port, "", 0, 30_000, "KEYS", *KEYS[:50])


def run_import(url: str) -> tuple[int, int]:
    """Returns the exit code, and how many keys were copied."""
    importer = Import(url, "--flush")
    code = importer.wait()
    importer.show()
    return code, cluster("DBSIZE")


_, cluster = new_cluster(n=2)
nodes = old, replica, new = [Redis(PROGRAM, REDIS_PORT + i, ["--cluster-enabled", "yes"]) for i in range(3)]
old("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
for node, other in (old, replica), (old, new), (replica, new):
    node("CLUSTER", "MEET", "127.0.0.1", other.port)
if not (
    wait_for(lambda: all(b"cluster_state:ok" in node("CLUSTER", "INFO") for node in nodes))
    and wait_for(lambda: all(node("CLUSTER", "NODES").count(b"master") == 3 for node in nodes))
):
    no_scene("the Redis Cluster did not form")
replica("CLUSTER", "REPLICATE", old("CLUSTER", "MYID"))
old.pipe([("SET", key, 1) for key in KEYS])
old("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", "+info", "+cluster|info")
if SCENE in ("no-nodes", "replica"):
    move_half()
if not wait_for(lambda: replica("DBSIZE") == old("DBSIZE") > 0):
    no_scene("the replica has no link")

if IS_CONTROL:
    outcomes = [run_import(old.url), run_import(replica.url)]
    verdict(set(outcomes) != {(0, len(KEYS))}, f"the exit codes and the counts of keys are {outcomes}")
tapped = tap(old.port, lambda data: move_half() if b"\nSYNC\r" in data else None)
code, copied = run_import(
    {
        "slotless": new.url,
        "no-nodes": f"redis://mover:secret@127.0.0.1:{old.port}",
        "replica": replica.url,
        "snapshot": f"redis://127.0.0.1:{tapped}",
    }[SCENE]
)
if copied != (0 if SCENE == "slotless" else 50):
    no_scene(f"{copied} keys were copied")
verdict(code == 0, f"exit {code}, with {copied} of {len(KEYS)} keys")
