# case: B450 mended
"""After the source has run FLUSHALL, a resumed import ignores its FUNCTION FLUSH, and exits with 0.

usage: source_flush_forgets_libraries.py ABREAST [control]

Redis has the libraries `old` and `app`, and is followed into an empty cluster. It runs FLUSHALL, which keeps its
libraries. In the cluster that also deletes the import's note of which libraries are the source's. The import is killed
and run again at once, and now takes both for the cluster's own. Redis then gets a deployment: FUNCTION FLUSH, and `app`
loaded again. The cut-over exits with 0, and the cluster still has `old`.

The control leaves out the FLUSHALL.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict


def library(name: str) -> str:
    return f"#!lua name={name}\nredis.register_function('{name}', function() return 1 end)"


_, cluster = new_cluster(n=2)
redis = Redis()
redis.pipe([["FUNCTION", "LOAD", library("old")], ["FUNCTION", "LOAD", library("app")], ["SET", "a", 1]])
importer = follow(redis)
if not IS_CONTROL:
    redis("FLUSHALL")
redis("SET", "b", 1)
if redis("WAIT", 1, 20000) != 1:
    no_scene("the import does not catch up")
importer.kill()
importer = follow(redis)
redis.pipe([["FUNCTION", "FLUSH"], ["FUNCTION", "LOAD", library("app")]])
code = importer.cut_over()
importer.show()
theirs, ours = (sorted(it[1] for it in ask("FUNCTION", "LIST")) for ask in (redis.conn, cluster))
verdict(code != 0 or theirs != ours, f"exit {code}; Redis has the libraries {theirs}, and the cluster {ours}")
