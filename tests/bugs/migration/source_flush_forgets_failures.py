# case: B599 mended
"""A followed library is refused, and the source then flushes its keys. A resumed run exits with 0.

usage: source_flush_forgets_failures.py ABREAST [control]

The cluster counts the blocks in which a command failed, beside the lane's mark, and the flush deletes both.

In the control the source does not flush.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

LIBRARY = "#!lua name=lib\nredis.register_function('whose', function() return '{}' end)"

_, cluster = new_cluster(n=2)
cluster("FUNCTION", "LOAD", LIBRARY.format("ours"))
redis = Redis()
first = follow(redis)
for command in ["FUNCTION", "LOAD", LIBRARY.format("theirs")], ["SET", "a", 1], ["PING" if IS_CONTROL else "FLUSHALL"]:
    if redis.pipe([command, ["WAIT", 1, 20_000]])[1] != 1:
        no_scene(first.output)
first.kill()
code = follow(redis).cut_over()
verdict(not code, f"exit {code}, and the library is {cluster('FCALL', 'whose', 0)}")
