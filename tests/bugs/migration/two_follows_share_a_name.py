# case: B458 mended
"""Two servers are followed into one cluster, neither with --replace, and both make a key of the same name.
Should: one's DEL does not delete the other's key, or else an import exits with 1.
usage: two_follows_share_a_name.py ABREAST [control]   (exit 1: the bug shows; in the control the names differ)"""

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
first, second = Redis(), Redis(port=REDIS_PORT + 1)
importers = [follow(first), follow(second)]
if first.pipe([("SET", "job", "first"), ("WAIT", 1, 20_000)]) != ["OK", 1]:
    no_scene("the import does not catch up")
name = "other" if IS_CONTROL else "job"
second.pipe([("SET", name, "second"), ("DEL", name)])
codes, value = [importer.cut_over() for importer in importers], cluster("GET", "job")
verdict(codes == [0, 0] and value != b"first", f"the imports exit with {codes}, and the cluster has {value!r}")
