# case: B677 mended
"""A script that writes, and is pipelined behind another write, gets twice `--max-cpu-ms`.

Its first run cannot see the write before it. So when that run passes the limit, it runs again after that write,
with the whole limit once more.

usage: pipelined_script_doubles_cpu_limit.py ABREAST [control]   (control: a PING goes before it)
"""

import os
from pathlib import Path

import commands_rig as rig
from cluster import Cluster

LIMIT = 4
SCRIPT = "redis.call('set', KEYS[1], 1) while ARGV[1] do end"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    def cpu_seconds() -> float:
        fields = Path(f"/proc/{nodes.p[primary].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    client = nodes.conn(primary, 120)
    client("EVAL", SCRIPT, 1, "key")
    ahead, before = ["PING"] if rig.IS_CONTROL else ["INCR", "other"], cpu_seconds()
    reply = client.pipe([ahead, ["EVAL", SCRIPT, 1, "key", "endless"]])[-1]
    assert reply.startswith("ERR too much work"), reply
    seconds = cpu_seconds() - before
    return seconds > 1.6 * LIMIT, f"with a limit of {LIMIT} s the node used {seconds:.1f} s of CPU time"


rig.run(scene, extra=["--max-cpu-ms", str(LIMIT * 1000)])
