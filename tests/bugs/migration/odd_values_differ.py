# case: B674 mended -- stream
# case: B675 mended -- bounds
"""An import differs from its source in two corners.

usage: odd_values_differ.py ABREAST stream|bounds

- stream: a `max-deleted-entry-id` above the stream's last id is lowered, with exit code 0.
- bounds: a followed command whose hexadecimal bound overflows or underflows is refused, and left out.
"""

import sys

from moving_rig import Redis, follow, new_cluster, no_scene, verdict

BOUNDS = ["0x1p2100", "-0x1p2100", "0x1p-2100", "(-0x1p-2100", "0x0p9999"]

_, cluster = new_cluster(n=2)
redis = Redis()
if sys.argv[2] == "stream":
    redis.pipe([("XADD", "s", 1, "f", "v"), ("XADD", "s", 9, "f", "v"), ("XDEL", "s", 9)])
    if redis("XSETID", "s", 5) != "OK":
        no_scene("Redis does not lower the last id")
importer = follow(redis)
if sys.argv[2] == "bounds":
    redis("ZADD", "z", "-inf", "a", -1, "b", 0, "c", 1, "d", "inf", "e")
    if not all(isinstance(redis("ZRANGESTORE", it, "z", it, "inf", "BYSCORE"), int) for it in BOUNDS):
        no_scene("Redis has refused a bound")
code = importer.cut_over()
importer.show()
theirs, ours = (
    server("XINFO", "STREAM", "s")[6:12] if sys.argv[2] == "stream" else [server("ZRANGE", it, 0, -1) for it in BOUNDS]
    for server in (redis, cluster)
)
verdict(code or ours != theirs, f"exit {code}; Redis has {theirs}, and the cluster {ours}")
