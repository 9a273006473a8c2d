"""The option --heavy: one run of the load generator lasts through all the faults.

Its requests are too many to record, so it checks its own answers. It sends each write under ONCE until it is answered.
The recorded clients run beside it, and are judged as in any other run.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from .testbed import SceneFailed, ip, wait_for

MEMBERS_PER_MIB = 42_000  # of stored data, with a tenth to spare
WRITES_PER_THREAD = 25_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--heavy",
        type=int,
        default=0,
        metavar="RATE",
        help="play faults for --seconds, while the load generator offers RATE writes a second under ONCE",
    )
    parser.add_argument(
        "--beyond-memory",
        type=int,
        default=0,
        metavar="TIMES",
        help="with --heavy, first load TIMES --memory of data, which the generator then reads and changes",
    )
    parser.add_argument("--seconds", type=int, default=90, help="how long a timed run plays faults")
    parser.add_argument("--dir", default="/dev/shm", help="where to put the data and the history")


def settings(options: argparse.Namespace) -> dict[str, Any]:
    """What --heavy changes in a run's settings."""
    if not options.heavy:
        if options.beyond_memory:
            raise SceneFailed("--beyond-memory needs --heavy")
        return {}
    threads = 2 + options.heavy // WRITES_PER_THREAD
    changes = {name: getattr(options, name) for name in ("heavy", "seconds", "beyond_memory")}
    changes.update(threads=threads, replay="sharded", replay_threads=max(2, threads * 2 // 3), crowd=0)
    # The generator cannot use TLS, and its checks mean nothing across a FLUSHALL.
    return dict(changes, tls="none", flush=0)


class HeavyLoad:
    def __init__(self, bed: Any) -> None:
        """Returns once the data is loaded, and the generator has begun its rate."""
        self.bed, self.output, loaded = bed, Path(f"{bed.folder}/generator.txt"), f"{bed.folder}/loaded"
        wanted_mib, seconds = bed.settings["beyond_memory"] * bed.settings["memory"], bed.settings["seconds"]
        options = ["--rate", bed.settings["heavy"], "--seconds", seconds, "--warmup", 0, "--once", "--json"]
        options += ["--old-store", wanted_mib * MEMBERS_PER_MIB, "--preload", 1000, "--after-preload", "touch loaded"]
        options += ["--threads", bed.settings["threads"] // 2]
        line = bed.command_line("bench", "load", *(f"{ip(slot)}:{bed.port}" for slot in bed.members), *options)
        with self.output.open("w") as file:
            self.process = subprocess.Popen(**{**line, "stdout": file}, cwd=bed.folder)
        wait_for(lambda: os.path.exists(loaded) or self.process.poll() is not None, 3600)
        self.end, self.stored_mib = time.time() + seconds, self.measure_store()
        if not os.path.exists(loaded) or self.stored_mib < wanted_mib:
            raise SceneFailed(f"the generator loaded {self.stored_mib} MiB: {self.output.read_text()[-1000:]}")

    def measure_store(self) -> int:
        """The median node's live data in MiB, as it is stored. In memory it would take more."""
        infos = b"".join(self.bed.access.ask(slot, "INFO", timeout=5) or b"" for slot in self.bed.members)
        return statistics.median_low([int(size) for size in re.findall(rb"live_bytes:(\d+)", infos)] or [0]) >> 20

    def finish(self) -> None:
        self.process.wait(max(0, self.end - time.time()) + 120)
        *lines, last = self.output.read_text().splitlines()
        if not last.startswith("{"):
            raise SceneFailed(f"the generator gave no report: {lines[-10:]} {last}")
        report = json.loads(last)
        rates = [second["writes"] for second in report["series"]]
        summary = {name: report[name] for name in ("wrong_answers", "uncertain_writes", "misses")}
        summary.update(median_rate=statistics.median_low(rates), mean_rate=report["writes_per_second"])
        summary["rate_each_5_s"] = [int(statistics.mean(rates[at : at + 5])) for at in range(0, len(rates), 5)]
        self.bed.note("crowd", writes=sum(rates), heavy=dict(summary, data_mib=[self.stored_mib, self.measure_store()]))
        if report["wrong_answers"]:
            self.bed.note("broken", promise="prefix", text=f"the load generator: {report['wrong_examples']}")
