#!/usr/bin/env python3
"""Runs a store of level size for hours, with a fault each minute, to see whether anything drifts.

    scripts/bench-soak.py --rate 10000 --faults 120

A fault kills, pauses or empties a random node, or kills its whole zone. The last table gives the
medians of each quarter of the run: sizes in MiB (see steady.py), and each second's p99 in ms.
Unknown options go to `abreast bench load`. The exit code is 1 if an answer was wrong, a node
stopped by itself, or the nodes differ at the end.
"""

import argparse
import json
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import HOST, ROOT, Cluster, Server, add_options, eventually

FAULTS = ["kill", "pause", "empty", "kill-zone"]
SIZES = ["resident", "table", "index", "store", "debt", "log", "folder", "keys", "files", "threads"]
LATENCIES = ["ack_p99_ms", "read_p99_ms"]
# Writes for each album that is replaced.
CHURN = 50


def has_stopped(node: Server) -> bool:
    return os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def strike(cluster: Cluster, fault: str, node: Server, seconds: float) -> None:
    if fault == "pause":
        os.kill(node.pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(node.pid, signal.SIGCONT)
        return
    zone = [other for other in cluster.nodes if other.zone == node.zone]
    victims = zone if fault == "kill-zone" else [node]
    for victim in victims:
        os.kill(victim.pid, signal.SIGKILL)
    time.sleep(seconds)
    for victim in victims:
        os.waitid(os.P_PID, victim.pid, os.WEXITED | os.WNOWAIT)
        if fault == "empty":
            shutil.rmtree(cluster.folder / f"n{cluster.nodes.index(victim)}")
        cluster.restart(victim)


def read_sizes(watched: Path) -> dict[str, list[float]]:
    """Each column of steady.py's output, in the order of time."""
    header, *lines = (line.split() for line in watched.read_text().splitlines())
    rows = [dict(zip(header, line, strict=True)) for line in lines if line[1].isdigit()]
    return {name: [float(row[name]) for row in rows] for name in SIZES}


def print_quarters(name: str, values: list[float]) -> None:
    quarters = (values[len(values) * i // 4 : len(values) * (i + 1) // 4] for i in range(4))
    print(f"{name:12}", *(f"{statistics.median(quarter):12.1f}" for quarter in quarters))


def soak(cluster: Cluster, args: argparse.Namespace, load_options: list[str]) -> bool:
    def run(command: list[str], output: Path) -> subprocess.Popen[bytes]:
        with output.open("w") as file:
            process = cluster.enter_context(subprocess.Popen(command, stdout=file))
        cluster.callback(process.kill)
        return process

    first, folder = f"{HOST}:{args.port}", args.logs or cluster.folder
    timeline, watched = folder / "soak-load.txt", folder / "soak-nodes.txt"
    command = [args.abreast, "bench", "load", first, "--retry", "--json", "--timeline"]
    command += [f"--backups={len(cluster.nodes) - 1}", f"--rate={args.rate}", "--session-share=0.1"]
    command += [f"--albums={args.albums}", f"--churn={CHURN}", f"--preload={args.albums * CHURN}"]
    command += [f"--seconds={(args.faults + 1) * args.every}", f"--seed={args.seed}"]
    load = run(command + load_options, timeline)
    while "ack p99" not in timeline.read_text():
        if load.poll() is not None:
            sys.exit("the load failed")
        time.sleep(0.5)
    nodes = [str(args.port), str(len(cluster.nodes))]
    run([f"{ROOT}/scripts/steady.py", *nodes, "watch", str(args.every)], watched)

    began, draw = time.monotonic(), random.Random(args.seed)
    for turn in range(args.faults):
        # Just after the nodes were measured, so that they have recovered by the next time.
        time.sleep(max(0, began + turn * args.every + 2 - time.monotonic()))
        if any(map(has_stopped, cluster.nodes)):
            sys.exit("a node stopped by itself")
        fault, node = draw.choice(FAULTS), draw.choice(cluster.nodes)
        if args.spare and node.zone == cluster.nodes[-1].zone:
            fault = "pause"
        print(f"{turn * args.every:6} s: {fault} {node.port}", flush=True)
        strike(cluster, fault, node, draw.uniform(0.02, 0.2) * args.every)
    load.wait()

    report = json.loads(timeline.read_text().splitlines()[-1])
    columns = read_sizes(watched)
    columns |= {name: [it[name] or math.inf for it in report["series"]] for name in LATENCIES}
    for name, values in columns.items():
        print_quarters(name, values)
    print(f"seed {args.seed}; wrong answers: {report['wrong_answers']}; missed: {report['misses']}")
    print(eventually([args.abreast, "verify", first]))
    return not report["wrong_answers"]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    option = parser.add_argument
    option("--rate", type=int, default=10_000, help="writes a second")
    option("--albums", type=int, default=100_000, help="each takes about 5 KB of memory")
    option("--faults", type=int, default=120)
    option("--every", type=int, default=60, help="seconds between faults")
    option("--spare", action="store_true", help="only pause the last node's zone, so that a slow leak can show there")
    option("--seed", type=int, default=random.randrange(1 << 32))
    add_options(parser)
    args, load_options = parser.parse_known_args()
    with Cluster(args, "soak") as cluster:
        cluster.start()
        return 0 if soak(cluster, args, load_options) else 1


if __name__ == "__main__":
    sys.exit(main())
