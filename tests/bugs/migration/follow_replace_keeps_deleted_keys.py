# case: B318 mended
"""`import --follow --replace` is killed. Redis deletes keys, and its backlog runs out. The same command is run again,
as a service manager would. Promise (migrating.md): "The source restarts, or its backlog runs out: the import stops, and
leaves the cluster as it is." If it goes on and exits with 0, the cluster must not have keys that it copied and Redis
has since deleted. usage: follow_replace_keeps_deleted_keys.py ABREAST [control]   (exit 1: the bug shows; in the
control the backlog lasts)"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict

cluster, primary = new_cluster()
redis = Redis()
tokens = [f"token:{i}" for i in range(1000)]
redis.pipe([("SET", token, "valid") for token in tokens])
follow(redis, "--replace").kill()

redis("DEL", *tokens)
for _ in range(2 if IS_CONTROL else 50):  # The default backlog holds 1 MiB.
    redis("SET", "page", "x" * 100_000)

again = Import(redis.url, "--follow", "--replace")
code = again.cut_over() if again.follows() else again.wait()
again.show()
left = primary("EXISTS", *tokens)
verdict(code == 0 and left > 0, f"exit {code}, and the cluster has {left} of the 1000 keys that Redis deleted")
