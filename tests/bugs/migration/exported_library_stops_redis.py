# case: B331 mended
"""The cluster has a library that calls the API by its documented second name, `server`, as Valkey's libraries do. It is
exported, and Redis 7.0 is started on the file. Promise (contract.md): export writes "an RDB file that Redis 7.0 loads".
usage: exported_library_stops_redis.py ABREAST [control]   (exit 1: the bug shows; the control's library says
`redis`)"""

from moving_rig import IS_CONTROL, Redis, new_cluster, no_scene, verdict

cluster, primary = new_cluster()
api = "redis" if IS_CONTROL else "server"
if primary("FUNCTION", "LOAD", f"#!lua name=mine\n{api}.register_function('one', function() return 1 end)") != b"mine":
    no_scene("the library was refused")
primary("SET", "key", "value")

redis = Redis(start=False)
code, said = cluster.cli("export", 0, redis.file)
if code != 0:
    verdict(False, f"the export exited with {code}: {said}")
if redis.start():
    verdict(redis("GET", "key") != b"value", f"Redis loaded {redis('DBSIZE')} keys")
with open(redis.log) as log:
    reasons = [line.split("#", 1)[-1].strip() for line in log if "library" in line]
verdict(True, f"the export exited with 0, and Redis does not start on the file: {reasons[:1]}")
