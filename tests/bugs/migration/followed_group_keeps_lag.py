# case: B326 mended
"""While Redis 7.0 is followed, a consumer group reads and acknowledges all of a stream's 1,000 new entries. Promise
(migrating.md): an import copies "streams and their consumer groups", and exits with 0 only if all was copied. usage:
followed_group_keeps_lag.py ABREAST [control]   (exit 1: the bug shows; in the control the reads come before the
snapshot)"""

from typing import Any

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict


def add_and_consume(server: Any, count: int) -> None:
    ids = server.pipe([("XADD", "jobs", "*", "n", i) for i in range(count)])
    server.pipe([("XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs", ">"), ("XACK", "jobs", "workers", *ids)])


def lag(server: Any) -> Any:
    [group] = server("XINFO", "GROUPS", "jobs")
    return group[group.index(b"lag") + 1]


cluster, primary = new_cluster()
redis = Redis()
redis("XGROUP", "CREATE", "jobs", "workers", "$", "MKSTREAM")
add_and_consume(redis, 1001 if IS_CONTROL else 1)
importer = follow(redis)
if not IS_CONTROL:
    add_and_consume(redis, 1000)
code = importer.cut_over()
at_cut_over = lag(primary)
add_and_consume(primary, 10)
is_bug = code == 0 and at_cut_over not in (lag(redis), None)
verdict(
    is_bug,
    f"exit {code}; the group's lag is {lag(redis)} in Redis, {at_cut_over} in the cluster, "
    f"and {lag(primary)} after it has read everything again",
)
