#!/usr/bin/env python3
"""Runs `scripts/bench-local.sh ARGS…`, watches each node's backlog through INFO, and prints a summary.

The load sees a backup's lag only while that backup is offered to readers. This also reports the lag
that each node states, the most that its store was behind, why writes were held back, and the moments
before the worst lag. It takes bench-local.sh's variables, and:

  TRACE  a file that gets every sample, and then the load's own output
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

PORT = int(os.environ.get("PORT", "17000"))
NODES = int(os.environ.get("BACKUPS", "3")) + 1
INTERVAL = 0.25
# Each column's name, its field of INFO, and its unit. An older build's missing fields read as 0.
COLUMNS = [
    ("lag ms", "lag_ms", 1),
    ("due", "checkpoints_due", 1),
    ("debt MiB", "compaction_debt_bytes", 1 << 20),
    ("runs", "most_runs", 1),
    ("memory MiB", "used_memory", 1 << 20),
    ("pressure", "store_pressure_percent", 1),
]
FIGURES = ["writes_per_second", "misses", "refused_reads", "worst_lag_ms", "wrong_answers", "longest_ack_gap_ms"]


@dataclass
class Sample:
    """What every node said at one time."""

    second: float
    nodes: list[dict[str, str]]

    def column(self, field: str, unit: int = 1) -> list[int]:
        return [int(node.get(field, "0")) // unit for node in self.nodes]

    def words(self, field: str) -> list[str]:
        return [node[field] for node in self.nodes if node.get(field, "none") != "none"]

    def __str__(self) -> str:
        columns = [",".join(map(str, self.column(field, unit))) for _, field, unit in COLUMNS]
        return " ".join([f"{self.second:.0f} s:", *columns, *self.words("throttled_by")])


def info(port: int) -> dict[str, str]:
    """Empty if the node does not answer."""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=1) as connection:
            connection.sendall(b"INFO\r\n")
            replies = connection.makefile("rb")
            text = replies.read(int(replies.readline()[1:])).decode()
    except (OSError, ValueError):
        return {}
    return dict(line.split(":", 1) for line in text.splitlines() if ":" in line)


def print_load(lines: list[str]) -> None:
    report = json.loads(lines[-1])
    for line in lines:
        if line.startswith(("loaded", "data on disk", "All ", "THE GENERATOR")):
            print(line)
    print("peak RSS MiB", [int(line.split()[-1]) for line in lines if line.startswith("node ")])
    for name in FIGURES:
        print(name, str(report[name]).replace("127.0.0.1", ""))
    print("p99 ms:", *(f"{name} {report[name + '_ms']['p99']}" for name in ("ack", "lag", "read")))
    writes = [second["writes"] // 1000 for second in report["series"]]
    step = -(-len(writes) // 24)
    parts = [writes[start : start + step] for start in range(0, len(writes), step)]
    print("thousands of writes a second:", *(sum(part) // len(part) for part in parts), "least", min(writes))


def print_backlog(samples: list[Sample]) -> None:
    for name, field, unit in COLUMNS:
        rows = [sample.column(field, unit) for sample in samples]
        print("most", name, [max(row[node] for row in rows) for node in range(NODES)])
    print("at the end: memory MiB", samples[-1].column("used_memory", 1 << 20), end=", ")
    print("of which indexes", samples[-1].column("index_bytes", 1 << 20))
    for field in ("throttled_by", "store_bottleneck"):
        counts = Counter(word for sample in samples for word in sample.words(field))
        print(f"seconds of {field}", {word: round(count * INTERVAL) for word, count in counts.items()})
    worst = max(range(len(samples)), key=lambda index: max(samples[index].column("lag_ms")))
    print("before the worst lag:", "; ".join(name for name, _, _ in COLUMNS))
    for index in sorted({max(0, worst - round(seconds / INTERVAL)) for seconds in (30, 15, 8, 4, 2, 0)}):
        print(samples[index])
    print("worst stated lag ms", max(samples[worst].column("lag_ms")))


def main() -> int:
    command = [str(Path(__file__).with_name("bench-local.sh")), *sys.argv[1:]]
    samples: list[Sample] = []
    with tempfile.TemporaryFile("w+") as output, open(os.environ.get("TRACE", os.devnull), "w", 1) as trace:
        began = time.monotonic()
        load = subprocess.Popen(command, env={**os.environ, "PORT": str(PORT)}, stdout=output, stderr=output)
        while load.poll() is None:
            time.sleep(INTERVAL)
            samples.append(Sample(time.monotonic() - began, [info(PORT + node) for node in range(NODES)]))
            print(samples[-1], file=trace)
        output.seek(0)
        lines = output.read().splitlines()
        print(*lines, sep="\n", file=trace)
    if lines and lines[-1].startswith("{"):
        print_load(lines)
    else:
        print(*lines[-15:], sep="\n")
    # The nodes are stopped one by one, and the last ones then lag.
    while samples and not all(node.get("loading") == "0" for node in samples[-1].nodes):
        samples.pop()
    if samples:
        print_backlog(samples)
    return load.returncode


if __name__ == "__main__":
    sys.exit(main())
