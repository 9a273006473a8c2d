# case: B573 mended
"""A server's load stops at a client's key, and says to delete that and run it again. That run is refused.

usage: stopped_load_cannot_go_on.py ABREAST [control]

The second run takes the first run's keys for the cluster's own, though the primary knows whose they are.

In the control the source is a file, whose load goes on.
"""

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, tap, verdict

nodes, cluster = new_cluster(n=2)
redis = Redis(options=["--enable-debug-command", "yes"])
redis.pipe([["DEBUG", "POPULATE", 1000], ["SELECT", 1], ["SET", "key", "theirs"], ["SAVE"]])
source = redis.file if IS_CONTROL else redis.url


def write_first(data: bytes) -> None:
    if b"CLAIM" in data:
        cluster.pipe([["SELECT", 1], ["SET", "key", "ours"]])


first = Import(source, port=tap(CLUSTER_PORT + nodes.primary(), write_first))
if not first.wait():
    no_scene("the load did not stop")
first.show()
says_to_delete = "delete that" in first.output.lower()
if says_to_delete:
    cluster("DEL", "key")
second = Import(source, *([] if says_to_delete else ["--replace"]))
code = second.wait()
verdict(code or cluster("GET", "key") != b"theirs", f"exit {code}: {second.output[:100]}")
