# case: B490 mended
"""After a `reset-clock`, a job that 0.3.0 has delivered seems older by the size of that reset.

The folders are those of a cluster whose clocks were a day ahead until a reset. It was then rolled back to 0.3.0, which
delivered a job. This build must give that job its true age.
The nodes' clocks are set to ten minutes after the recording.

usage: reset_clock_ages_released_deliveries.py ABREAST [record]

`record` writes those folders again, with 0.3.0's program in RELEASED_ABREAST.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import layout
from clocks_rig import Clocked, judge, wait_until

DAY = 86_400
RECORDING = Path(__file__).with_suffix(".tar.xz")


def deliver(cluster: Clocked, stream: str) -> None:
    cluster.ask("XGROUP", "CREATE", stream, "workers", "$", "MKSTREAM")
    cluster.ask("XADD", stream, "*", "resize", "picture:7")
    cluster.ask("XREADGROUP", "GROUP", "workers", "one", "STREAMS", stream, ">")
    cluster.ask("SET", f"{stream}:delivered", time.time())


def record(cluster: Clocked) -> None:
    first = cluster.ready()
    for node in range(3):
        cluster.set_wall(node, DAY)
    wait_until(lambda: int(cluster.ask("TIME")[0]) > time.time() + DAY / 2)
    time.sleep(1)
    for node in range(3):
        cluster.set_wall(node, 0)
    wait_until(lambda: "reset-clock" in cluster.cli("status", first)[1])
    assert cluster.cli("reset-clock", first)[0] == 0
    wait_until(lambda: abs(int(cluster.ask("TIME")[0]) - time.time()) < 5)
    cluster.bin = os.environ["RELEASED_ABREAST"]
    for node in range(3):
        cluster.kill(node)
        cluster.start(node)
        cluster.ready()
    deliver(cluster, "jobs")
    for node in range(3):
        cluster.kill(node)
    for segment in map(Path, layout.segments(f"{cluster.dir}/n?")):
        subprocess.run(["fallocate", "--dig-holes", segment], check=True)
    unwanted = [f"--exclude={name}" for name in ("reserve*", "*.spare", "scratch")]
    folders = ["coord", "n0", "n1", "n2"]
    subprocess.run(["tar", "--sparse", *unwanted, "-cJf", RECORDING, "-C", cluster.dir, *folders], check=True)


def shows(binary: str, _: bool) -> object:
    cluster = Clocked(binary, 24100)
    if "record" in sys.argv:
        record(cluster)
    for node in range(3):
        cluster.kill(node)
    subprocess.run(["rm", "-rf", "coord", "n0", "n1", "n2"], cwd=cluster.dir, check=True)
    subprocess.run(["tar", "-xf", RECORDING, "-C", cluster.dir], check=True)
    error = max(path.stat().st_mtime for path in map(Path, layout.segments(f"{cluster.dir}/n?"))) + 600 - time.time()
    for node in range(3):
        cluster.set_wall(node, error)
        cluster.start(node)
    # They are copies of the folders of killed nodes, so the cluster cannot tell that they are whole.
    wait_until(lambda: cluster.cli("accept-loss", 0, "--yes")[0] == 0)
    assert cluster.ready() is not None, cluster.cli("status", 0)
    age_ms = int(1000 * (time.time() + error - float(cluster.ask("GET", "jobs:delivered"))))
    job_ms = cluster.ask("XPENDING", "jobs", "workers", "-", "+", 1)[0][2]
    consumer_ms = cluster.ask("XINFO", "CONSUMERS", "jobs", "workers")[0][5]
    claims = [len(cluster.ask("XAUTOCLAIM", "jobs", "workers", "two", age_ms + ms, 0)[1]) for ms in (60_000, -60_000)]
    print(f"delivered {age_ms} ms ago; idle for {job_ms}, its consumer for {consumer_ms}; claimed: {claims}")
    return claims != [0, 1] or any(abs(ms - age_ms) > 60_000 for ms in (job_ms, consumer_ms))


judge(shows)
