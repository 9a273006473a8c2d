# case: B327 mended
"""An import from a running Redis into an empty cluster is killed during the load. Redis then replaces one library of
functions and deletes another. The import is run again. Promise (migrating.md): "An unfinished snapshot of a server is
taken again. The new one replaces it if the cluster was empty and nobody else has written to it." usage:
retaken_snapshot_keeps_libraries.py ABREAST [control]   (exit 1: the bug shows; in the control the libraries do not
change)"""

from typing import Any

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

KEYS = 400_000


def library(name: str, result: Any) -> tuple[str, ...]:
    return (
        "FUNCTION",
        "LOAD",
        "REPLACE",
        f"#!lua name={name}\nredis.register_function('{name}', function() return {result} end)",
    )


cluster, primary = new_cluster()
redis = Redis()
redis.pipe([library("price", 1), library("retired", 1)])
redis("EVAL", "for i = 1, ARGV[1] do redis.call('SET', i, i) end", 0, KEYS)
first = Import(redis.url)
wait_for(lambda: primary("DBSIZE") > 0)
first.kill()
if "Imported" in first.output:
    no_scene("the first import ended before it was killed")
if not IS_CONTROL:
    redis.pipe([library("price", 2), ("FUNCTION", "DELETE", "retired")])
redis("SET", "later", 1)

again = Import(redis.url)
code = again.wait()
again.show()
calls = [("FCALL", "price", 0), ("FCALL", "retired", 0)]
theirs, ours = redis.pipe(calls), primary.pipe(calls)
verdict(ours != theirs, f"exit {code}; the functions give {theirs} in Redis, and {ours} in the cluster")
