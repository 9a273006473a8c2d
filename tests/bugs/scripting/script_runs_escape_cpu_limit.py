# case: B520 mended
"""A script that reads for long before it writes gets over twice `--max-cpu-ms`.

features.md says that the limit is "for all its runs together", and limits.md that "every run counts".
But the count starts again when a script turns from a read into a write, and after each pause. A script
that the node has not cached also goes through its reading part twice before it runs as a write. Here one
works for 70% of the limit, writes, and then loops until it is stopped. The control writes first.
"""

import os
from pathlib import Path

import commands_rig as rig
from cluster import Cluster

LIMIT = 3.0


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary, 60)

    def cpu_seconds() -> float:
        fields = Path(f"/proc/{nodes.p[primary].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def cost(script: str) -> tuple[float, str]:
        before, reply = cpu_seconds(), client("EVAL", script, 1, "key")
        return cpu_seconds() - before, str(reply)

    steps = int(2e8 * 0.7 * LIMIT / cost("for _ = 1, 2e8 do end")[0])
    parts = [f"for _ = 1, {steps} do end redis.log(redis.LOG_WARNING, 'worked')", "redis.call('set', KEYS[1], 1)"]
    seconds, reply = cost(" ".join(parts[::-1] if rig.IS_CONTROL else parts) + " while true do end")
    assert reply.startswith("ERR too much work"), reply
    runs = nodes.log(primary, 1000).count('"worked"')
    assert runs > 0, "its first part passed the limit by itself"
    return seconds > 1.4 * LIMIT, f"with a limit of {LIMIT} s it used {seconds:.1f} s of CPU time, in {runs} runs"


rig.run(scene, extra=["--max-cpu-ms", str(int(LIMIT * 1000))])
