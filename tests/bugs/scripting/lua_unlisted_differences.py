# case: B522 mended
"""Some scripts give other results than in Redis 7.0, and features.md lists none of these differences.

A status or an error of over 64 KiB is silently cut short. `LASTSAVE`, `SLOWLOG` and `MEMORY STATS` are
refused. `cmsgpack.unpack_limit` and `coroutine.resume` fail from about 4,000 values, and coroutines nest
half as deep. The expected replies are those of Redis 7.0.15. The control uses smaller sizes, and `TIME`.
"""

import commands_rig as rig
from cluster import Cluster

BYTES, VALUES, DEPTH = (1000, 1000, 50) if rig.IS_CONTROL else (100_000, 5000, 150)
CALLS = ["'time'"] if rig.IS_CONTROL else ["'lastsave'", "'slowlog', 'len'", "'memory', 'stats'"]
NESTED = "local function f(n) return n == 0 and 0 or coroutine.wrap(f)(n - 1) + 1 end"
CASES: list[tuple[str, object]] = [
    (f"return redis.status_reply(string.rep('x', {BYTES}))", "x" * BYTES),
    (f"return redis.error_reply('BAD ' .. string.rep('x', {BYTES}))", "BAD " + "x" * BYTES),
    (f"return #{{cmsgpack.unpack_limit(string.rep('a', 7000), {VALUES})}}", VALUES + 1),
    (f"return (coroutine.resume(coroutine.create(function() end), unpack({{}}, 1, {VALUES})))", 1),
    (f"{NESTED} return f({DEPTH})", DEPTH),
    *((f"return redis.call({call}) and 1", 1) for call in CALLS),
]


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, wrong = nodes.conn(primary), []
    for script, expected in CASES:
        if (reply := client("EVAL", script, 0)) != expected:
            wrong.append(f"{script} gave {str(reply)[:56]} ({len(str(reply))} bytes)")
    return wrong, "\n".join([f"{len(wrong)} of {len(CASES)} differ from Redis", *wrong])


rig.run(scene)
