# case: B316 mended
"""One node of a Redis Cluster of two shards is imported, as a user with just the rights that the manual lists:
`sync`, `psync`, `replconf` and `info`.
Promise (migrating.md): each shard's import "exits with 1, and reports the other shards' keys as not copied".
usage: shard_import_exits_0.py ABREAST [control]   (exit 1: the bug shows; the control's user may also run CLUSTER)"""

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for

cluster, primary = new_cluster()
shards = [Redis(port=REDIS_PORT + i, options=["--cluster-enabled", "yes"]) for i in range(2)]
for i, shard in enumerate(shards):
    shard("CLUSTER", "ADDSLOTSRANGE", 8192 * i, 8192 * i + 8191)
    shard(
        "ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", "+info", *["+cluster"] * IS_CONTROL
    )
shards[0]("CLUSTER", "MEET", "127.0.0.1", shards[1].port)
if not wait_for(lambda: all(b"cluster_state:ok" in shard("CLUSTER", "INFO") for shard in shards)):
    no_scene("the Redis Cluster did not form")
for shard in shards:  # Each takes the keys of its own slots.
    shard.pipe([("SET", f"key:{i}", i) for i in range(1000)])

importer = Import(f"redis://mover:secret@127.0.0.1:{REDIS_PORT}")
code = importer.wait()
importer.show()
keys = primary("DBSIZE")
verdict(code == 0 and keys != 1000, f"exit {code}, with {keys} of the Redis Cluster's 1000 keys")
