# case: B602 mended
"""A followed SORT by hexadecimal weights, or a ZADD of such scores, fails in the cluster and is left out.

usage: followed_hex_score_is_left_out.py ABREAST [control]

Redis reads both with C's strtod. In the control the same numbers are decimal.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

HEXADECIMAL = "0x10 -0X1.8P3 +0x.8 0xa. 0x0 0x1p-1000 0x1.fffffffffffffp1023 0x20000000000001 0x200000000000010000001"

_, cluster = new_cluster(n=2)
redis = Redis()
importer = follow(redis)
for member, text in enumerate(HEXADECIMAL.split()):
    number = str(float.fromhex(text)) if IS_CONTROL else text
    space = " " if IS_CONTROL else " \v"
    redis.pipe([["ZADD", "scores", number, member], ["SET", f"s{member}", space + number], ["RPUSH", "list", member]])
if not redis("SORT", "list", "BY", "s*", "STORE", "sorted") == redis("ZCARD", "scores") == len(HEXADECIMAL.split()):
    no_scene("Redis has refused a number")
code = importer.cut_over()
importer.show()
theirs, ours = (
    [float(it) for it in server("LRANGE", "sorted", 0, -1) + server("ZRANGE", "scores", 0, -1, "WITHSCORES")]
    for server in (redis, cluster)
)
malformed = ["0x", "0x.", "0x1p", "0x1.2.3", "0x-1", "--0x1", "0xg", "0x1p1024", "0x1p-1100", "0x1 "]
taken = [text for text in malformed if cluster("ZADD", "other", text, text) == 1]
verdict(code or ours != theirs or taken, f"exit {code}; Redis has {theirs}, and the cluster {ours}; it takes {taken}")
