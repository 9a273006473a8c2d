# case: B446 mended
"""An import that starts again, as the program advised, names the keys that were deleted before it as not copied.

usage: new_run_inherits_written_keys.py ABREAST [control]

The cluster is in use: a client keeps writing a key of its own. A followed import is killed, and Redis's backlog runs
out. The next run advises to delete the copied keys, send IMPORT END, and run it as before. That run makes an exact
copy. But it has joined the dead run's list of what clients wrote, so it says of each key that "a client wrote it during
the load", and exits with 1.

The script goes straight to that advice. In the control the dead run's hold has ended, as it does after ten minutes.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis, name = Redis(), f"127.0.0.1:{REDIS_PORT}"
redis("MSET", "a", 1, "b", 2)
redis("RPUSH", "list", *range(100_000))
cluster("INCR", "own")
follow(redis).kill()
cluster("DEL", "a", "b", "list")
cluster("IMPORT", "END", name, 0, "")
if IS_CONTROL:
    cluster("IMPORT", "HOLD", name, 0)
importer = Import(redis.url, "--follow")
while "following:" not in importer.output and not importer.has_ended():
    cluster("INCR", "own")
code = importer.cut_over()
importer.show()
verdict(code != 0, f"exit {code}; the cluster has {cluster('MGET', 'a', 'b')} and {cluster('LLEN', 'list')} elements")
