# case: B493 mended
"""Without --replace, a follower deletes one of the cluster's own keys that a client has just made again.

usage: retaken_own_key_is_deleted.py ABREAST [control]

The cluster has some keys when the follow begins, and a client deletes them later. The source makes a key of each name
at about the time when the client makes it again, with SET NX. The importer asks whether the old key has gone, and only
later sends the block that unlists and deletes it. A write that is confirmed in between is lost, and is not named.
A proxy holds that block back until the client has written.

In the control the cluster never had those names, so that it guards them itself.
"""

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, tap, verdict, wait_for

nodes, cluster = new_cluster(n=2)
redis = Redis()
names = [f"job:{number}" for number in range(3000)]
cluster.pipe([["SET", name, 1] for name in (["older"] if IS_CONTROL else names)])
answers: list[object] = []


def write_first(data: bytes) -> None:
    if b"theirs" in data and not answers:
        answers.append(cluster("SET", names[0], "ours", "NX"))


importer = Import(redis.url, "--follow", port=tap(CLUSTER_PORT + nodes.primary(), write_first))
if not importer.follows():
    no_scene(importer.output)
cluster("DEL", *names)
redis("MSET", *(word for name in names for word in (name, "theirs")))
if not wait_for(lambda: answers) or answers != ["OK"]:
    no_scene("the client came too late")
code = importer.cut_over()
importer.show()
job = cluster("GET", names[0])
verdict(job != b"ours", f"exit {code}; the client's key is now {job}")
