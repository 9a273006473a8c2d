# case: B457 mended
"""After a followed import has died, a plain one with --replace keeps keys that the source deleted, and exits with 0.

usage: replace_after_follow_keeps_deleted_keys.py ABREAST [control]

A follow into an empty cluster is killed. The operator gives up following, stops the application, and runs a plain
import. That is refused for the keys of the first run, and advises --replace. With that, a token that Redis has revoked
since is still in the cluster, though the cluster knows that only this import has ever written to it.

In the control the second run has --follow too.
"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("MSET", "user", 1, "token", 1)
follow(redis).kill()
redis("DEL", "token")
code = follow(redis, "--replace").cut_over() if IS_CONTROL else Import(redis.url, "--replace").wait()
theirs, ours = sorted(redis("KEYS", "*")), sorted(cluster("KEYS", "*"))
verdict(code == 0 and theirs != ours, f"exit {code}; Redis has {theirs}, and the cluster {ours}")
