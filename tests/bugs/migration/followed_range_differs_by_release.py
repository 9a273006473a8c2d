# case: B636 mended
"""A followed ZRANGESTORE with a negative offset stores nothing here, and the import exits with 0.

usage: followed_range_differs_by_release.py ABREAST [control]

Redis stores nothing either, but Valkey 9 stores members, and sends its replicas the same command. So it must be named.

In the control the offset is 0.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

new_cluster(n=2)
redis = Redis()
redis.pipe([["ZADD", name, number, number] for number in range(300) for name in ("scores", "page")])
importer = follow(redis)
redis("ZRANGESTORE", "page", "scores", "-inf", "+inf", "BYSCORE", "LIMIT", 0 if IS_CONTROL else -3, 2)
code = importer.cut_over()
importer.show()
verdict(code != (not IS_CONTROL) or ("ZRANGESTORE" in importer.output) == IS_CONTROL, f"exit {code}")
