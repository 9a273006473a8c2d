#!/usr/bin/env python3
"""Measures what clients notice when the primary, or its whole zone, fails under load.

    scripts/bench-failover.py --rate 300000 --memory 1GiB --preload 20000000
    scripts/bench-failover.py --faults kill freeze --rate 50000 --threads 2

Each fault gets a new cluster on this machine, which is preloaded beyond its memory. Unknown
options go to `abreast bench load`, which retries refused writes at once. The exit code is 1 if an
aim is missed: writes resume within 1 s (1.5 s after a silent fault), acknowledgements are fresh
again within 3 s, no surviving node refuses a read, and no answer is wrong.
"""

import argparse
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from local_cluster import HOST, Cluster, Server, add_load_options, ask_anew, is_fresh

FAULTS = ["kill", "freeze", "kill-zone", "freeze-zone"]
# So many fresh seconds in a row count as being fresh again.
FRESH_RUN = 3


def refusals_of(node: Server, done: threading.Event) -> list[bytes]:
    """Reads on new connections, which the load does not: it keeps its own open."""
    replies = []
    while not done.wait(0.01):
        replies.append(ask_anew(node, b"EXISTS probe"))
    return [reply for reply in replies if not reply.startswith(b":")]


def strike(victims: list[Server], survivors: list[Server], is_silent: bool) -> float:
    """Returns the seconds until a survivor acknowledges a write."""
    assert ask_anew(victims[0], b"INCR probe").startswith(b":"), "the first node does not lead"
    began = time.monotonic()
    for node in victims:
        os.kill(node.pid, signal.SIGSTOP if is_silent else signal.SIGKILL)
    while time.monotonic() < began + 10:
        if any(ask_anew(node, b"INCR probe").startswith(b":") for node in survivors):
            break
        time.sleep(0.005)
    gap = time.monotonic() - began
    # The load would wait 10 s for what it has sent there, and count that against a later second.
    for node in victims if is_silent else []:
        os.kill(node.pid, signal.SIGKILL)
    return gap


def measure(args: argparse.Namespace, load_options: list[str], fault: str) -> bool:
    """Prints what the fault cost, and says whether every aim was met."""
    is_silent, done = fault.startswith("freeze"), threading.Event()
    with Cluster(args, fault) as cluster, ThreadPoolExecutor(32) as pool:
        cluster.start()
        # Nodes poll the coordinator once a second, and the fault should meet any phase of that.
        time.sleep(1 + random.random())
        nodes, primary = cluster.nodes, cluster.nodes[0]
        zone = [server for server in nodes + cluster.etcd if server.zone == primary.zone]
        victims = zone if fault.endswith("zone") else [primary]
        survivors = [node for node in nodes if node not in victims]
        readers: list[Future[list[bytes]]] = []
        gaps: list[Future[float]] = []

        def begin_fault() -> None:
            readers.extend(pool.submit(refusals_of, node, done) for node in survivors)
            gaps.append(pool.submit(strike, victims, survivors, is_silent))

        try:
            options = ["--retry", f"--backups={len(nodes) - 1}", *load_options]
            report = cluster.load(options, begin_fault)
        finally:
            done.set()
        refusals = [reply for reader in readers for reply in reader.result()]
        resumed = gaps[0].result()

    fresh = [is_fresh(second) for second in report["series"]]
    before, after = fresh[: args.before], fresh[args.before :][: args.after]
    runs = (at for at in range(len(after)) if after[at : at + FRESH_RUN] == [True] * FRESH_RUN)
    fresh_after = next(runs, float("inf"))
    refused = sum(report["refused_reads"].get(f"{HOST}:{it.port}", 0) for it in survivors)
    print(
        f"{fault}: writes resumed after {resumed:.2f} s, and were fresh from {fresh_after} s on. "
        f"Fresh seconds: {sum(before)} of {len(before)} before, {sum(after)} of {len(after)} after. "
        f"Reads refused: {refused} on old connections, {len(refusals)} on new ones. "
        f"Wrong answers: {report['wrong_answers']}.",
        *set(refusals),
        flush=True,
    )
    is_quick = resumed <= (1.5 if is_silent else 1) and fresh_after <= 3
    return is_quick and not (refused or refusals or report["wrong_answers"])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    add_load_options(parser)
    args, load_options = parser.parse_known_args()
    outcomes = [measure(args, load_options, fault) for fault in args.faults]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
