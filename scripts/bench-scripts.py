#!/usr/bin/env python3
"""Times Lua scripts on a cluster of two nodes, and on Redis at the same durability.

usage: scripts/bench-scripts.py ABREAST REDIS_FOLDER [SECONDS [CASE...]]

REDIS_FOLDER has redis-server and redis-benchmark, of version 7.2 or later. Redis gets a replica, and both sync
every write. redis-benchmark cannot follow a script with WAITAOF, so Redis does not wait for its replica, which is
in its favour. For each case it prints the calls a second, and the primary's CPU time for each call.
"""

import subprocess
import sys
from contextlib import ExitStack

from beside_redis import PORTS, ask, rate_and_cpu, start_both

KEY = "key:{__rand_int__}"
# Each case's script and arguments. The keys are drawn from 100,000.
CASES: dict[str, tuple[str, list[str]]] = {
    "empty": ("return 1", ["0"]),
    "read": ("return redis.call('get', KEYS[1])", ["1", KEY]),
    "incr": ("if redis.call('exists', KEYS[1]) >= 0 then return redis.call('incr', KEYS[1]) end", ["1", KEY]),
    "limiter": (
        "local n = redis.call('incr', KEYS[1]) redis.call('pexpire', KEYS[1], 60000) return n",
        ["1", KEY],
    ),
    "job": (
        "local id = redis.call('incr', KEYS[1]) local job = KEYS[1] .. ':' .. id "
        "redis.call('hset', job, 'data', cjson.encode(cjson.decode(ARGV[1])), 'at', redis.call('time')[1]) "
        "return redis.call('lpush', KEYS[1] .. ':wait', id)",
        ["1", KEY, '{"to": "ann@example.org", "attempts": 3, "tags": ["a", "b"]}'],
    ),
    "one-key": ("return redis.call('incr', KEYS[1])", ["1", "counter"]),
    "100-calls": ("for i = 1, 100 do redis.call('hset', KEYS[1], i, i) end", ["1", KEY]),
    "10000-calls": ("for i = 1, 10000 do redis.call('hset', KEYS[1], i, i) end", ["1", KEY]),
    "compute": ("local n = 0 for i = 1, 10000 do n = (n + i * i) % 1000 end return n", ["0"]),
    "strings": (
        "local n = 0 for word in ('some words, '):rep(100):gmatch('%a+') do n = n + #word:gsub('o', '0') end return n",
        ["0"],
    ),
}
# Connections, and requests in each one's pipeline.
LOADS = [(1, 1), (64, 1), (64, 16)]


def measure(tool: str, port: int, case: str, load: tuple[int, int], seconds: float) -> tuple[float, float]:
    """redis-benchmark fails on any error reply."""
    script, arguments = CASES[case]
    sha, (connections, depth) = ask(port, "SCRIPT", "LOAD", script).strip(), load

    def run(count: int) -> None:
        options = f"-p {port} -c {connections} -P {depth} -n {count} -r 100000 -q"
        subprocess.run([tool, *options.split(), "EVALSHA", sha, *arguments], capture_output=True, check=True)

    return rate_and_cpu(port, connections * depth, seconds, run)


def main() -> None:
    abreast, redis, seconds = sys.argv[1], sys.argv[2], float((sys.argv[3:] or ["3"])[0])
    with ExitStack() as stack:
        start_both(stack, abreast, redis)
        print("| script | connections | pipeline | Abreast, a second | CPU µs | Redis, a second | CPU µs | ratio |")
        for case in sys.argv[4:] or CASES:
            for load in LOADS[: 2 if case == "10000-calls" else 3]:
                ours, theirs = (measure(f"{redis}/redis-benchmark", p, case, load, seconds) for p in PORTS.values())
                figures = " | ".join(f"{rate:,.0f} | {cpu:,.1f}" for rate, cpu in (ours, theirs))
                print(f"| {case} | {load[0]} | {load[1]} | {figures} | {ours[0] / theirs[0]:.2f} |", flush=True)


main()
