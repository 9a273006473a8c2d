# case: B319 mended
"""A rehearsal follows Redis and cuts over, and tests then write to the cluster. The real `import --follow --flush` is
killed while it waits for Redis's snapshot, and is run again "without --flush", as the manual says. Promise
(migrating.md): "--flush deletes the rehearsal's data", and the import "exits with 0 only if all of that was copied".
usage: killed_flush_keeps_rehearsal.py ABREAST [control]   (exit 1: the bug shows; the control is killed after the
snapshot's load)"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict, wait_for

cluster, primary = new_cluster()
redis = Redis()
redis("MSET", "balance", 100, "user", "ann")
if follow(redis).cut_over() != 0:
    no_scene("the rehearsal failed")
primary.pipe([("DECRBY", "balance", 60), ("DEL", "user"), ("SET", "test-user", "bob")])

redis("CONFIG", "SET", "repl-diskless-sync-delay", 5)  # Redis's default.
real = Import(redis.url, "--follow", "--flush")
if not (real.follows() if IS_CONTROL else wait_for(lambda: b"wait_bgsave" in redis("INFO", "replication"))):
    no_scene(real.output)
real.kill()
redis("INCR", "balance")

again = Import(redis.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
again.show()
read = "MGET", "balance", "user", "test-user"
theirs, ours = redis(*read), primary(*read)
verdict(code == 0 and ours != theirs, f"exit {code}; Redis has {theirs}, and the cluster {ours}")
