# case: B476 mended
"""A killed import that is run again deletes keys that another import has copied since, and exits with 0.

usage: rerun_deletes_other_imports_keys.py ABREAST [control]

Two servers are merged into a cluster that has a key already. The first one's import is killed early in its load. Some
keys that it had not yet copied move from the first server to the second, as in a resharding. The second server is
imported, with exit 0, and the cluster has those keys. The first import is then run again with --replace, as it
advises. It deletes them as its own leftovers, though it never wrote them, names nothing, and exits with 0.

In the control the first import does not run before the keys move.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
first, second = Redis(options=["--enable-debug-command", "yes"]), Redis(port=REDIS_PORT + 1)
cluster("SET", "older", 1)
first("DEBUG", "POPULATE", 600_000)
moved = [f"user:{number}" for number in range(100)]
first.pipe([["SET", name, "data"] for name in moved])
if not IS_CONTROL:
    killed = Import(first.url)
    wait_for(lambda: cluster("DBSIZE") > 1)
    killed.kill()
    wait_for(lambda: False, 1)
moved = [name for name in moved if not cluster("EXISTS", name)]
if not moved or first("MIGRATE", "127.0.0.1", second.port, "", 0, 5000, "KEYS", *moved) != "OK":
    no_scene("the load was not killed in time")
if Import(second.url).wait() != 0 or cluster("EXISTS", *moved) != len(moved):
    no_scene("the second server was not imported")
again = Import(first.url, "--replace")
code = again.wait()
again.show()
left = cluster("EXISTS", *moved)
verdict(left != len(moved), f"exit {code}; the cluster has {left} of the second server's {len(moved)} keys")
