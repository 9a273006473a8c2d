#!/usr/bin/env python3
"""Runs `scripts/bench-local.sh ARGS…`, and prints what each kind of thread spent on a write, with its reads.
It also prints what writes waited for, in the whole run and in its worst seconds.

With `--redis` first, it runs `scripts/bench-redis.sh` instead. It takes those scripts' variables, and:

  WINDOW  the seconds of the run to count, such as 480-540; default: all
"""

import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

from slow_seconds import Recorder, read_metrics

# A line of the load's `--timeline` begins with its second, that second's writes, and how many were slow and missed.
TIMELINE_ROW = re.compile(r" *(-?\d+) +(\d+) +(\d+) +(\d+) ")
# Threads that spend less than this many microseconds a write are only added up.
LEAST_SHOWN = 0.05
WHOLE_PROCESS, KERNEL, QUEUED, LOOKUPS = "the whole process", "the kernel", "queued for a core", "lookups"
FILLS = re.compile(r"^abreast_cache_fills_total (\d+)$", re.MULTILINE)

Usage = dict[tuple[int, str, str], int]
"""Nanoseconds, or a count of lookups, by process id, thread id, and thread name or one of those above."""


def leaves(pid: int) -> list[int]:
    """The processes under `pid` that have no children."""
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in lists for child in read(path).split()]
    return [leaf for child in children for leaf in leaves(child)] or [pid]


def read(path: Path) -> str:
    """Empty if the thread or process has ended."""
    with suppress(OSError):
        return path.read_text()
    return ""


def name_processes(root: int) -> dict[int, str]:
    """The servers, in the order of their start, and the load."""
    commands = {pid: read(Path(f"/proc/{pid}/cmdline")).split("\0") for pid in leaves(root)}
    servers = [pid for pid, words in commands.items() if words[1:2] == ["node"] or "-server" in words[0]]
    loads = {pid: "load" for pid, words in commands.items() if words[1:3] == ["bench", "load"]}
    return {pid: f"node {number}" for number, pid in enumerate(servers)} | loads


def metrics_url(pid: int) -> str | None:
    """None if the process is not a node."""
    address = re.search("--http-listen\0([^\0]+)", read(Path(f"/proc/{pid}/cmdline")))
    return f"http://{address[1]}/metrics" if address else None


def sample(pids: list[int]) -> Usage:
    usage = {}
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            running, queued, *_ = read(task / "schedstat").split() or ["0", "0"]
            usage[pid, task.name, read(task / "comm").strip()] = int(running)
            usage[pid, task.name, QUEUED] = int(queued)
        # These include the threads that have ended.
        ticks = read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split()[11:13] or ["0", "0"]
        user, system = (int(it) * 10**9 // os.sysconf("SC_CLK_TCK") for it in ticks)
        usage |= {(pid, "", WHOLE_PROCESS): user + system, (pid, "", KERNEL): system}
        if fills := FILLS.search(read_metrics(metrics_url(pid))):
            usage[pid, "", LOOKUPS] = int(fills[1])
    return usage


def print_costs(names: dict[int, str], spent: Counter[tuple[int, str]], writes: int) -> None:
    print("µs of CPU a write, with its reads (in the kernel; queued for a core; lookups in the engine):")
    for pid, name in names.items():
        costs = {thread: time / 1000 / writes for (owner, thread), time in spent.most_common() if owner == pid}
        total, kernel, queued, lookups = (costs.pop(it, 0) for it in (WHOLE_PROCESS, KERNEL, QUEUED, LOOKUPS))
        costs["short-lived threads"] = total - sum(costs.values())
        parts = ", ".join(f"{thread} {cost:.2f}" for thread, cost in costs.items() if cost >= LEAST_SHOWN)
        print(f"  {name}: {total:.2f} ({kernel:.1f}; {queued:.1f}; {1000 * lookups:.2f}) = {parts}")
    print(f"  in all: {sum(spent[pid, WHOLE_PROCESS] for pid in names) / 1000 / writes:.1f}")


def main() -> int:
    is_redis = sys.argv[1:2] == ["--redis"]
    script = Path(__file__).with_name("bench-redis.sh" if is_redis else "bench-local.sh")
    arguments = [word for word in sys.argv[1 + is_redis :] if word != "--timeline"]
    first, end = map(int, os.environ.get("WINDOW", f"0-{sys.maxsize}").split("-"))
    names: dict[int, str] = {}
    before: Usage = {}
    spent: Counter[tuple[int, str]] = Counter()
    writes = 0
    recorder = None
    with subprocess.Popen([script, *arguments, "--timeline"], stdout=subprocess.PIPE, text=True) as run:
        for line in run.stdout or ():
            if row := TIMELINE_ROW.match(line):
                names = names or name_processes(run.pid)
                recorder = recorder or Recorder(Path(tempfile.gettempdir()), metrics_url(next(iter(names))))
                recorder.end_second(*map(int, row.groups()))
                now = sample(list(names))
                if before and first <= int(row[1]) < end:
                    writes += int(row[2])
                    for (pid, task, thread), time in now.items():
                        spent[pid, thread.rstrip("-_0123456789")] += max(0, time - before.get((pid, task, thread), 0))
                # A node that did not answer in time keeps its last count.
                before |= now
            elif line.startswith("{") and writes and recorder:
                recorder.print_summary()
                print_costs(names, spent, writes)
            if "--timeline" in sys.argv or not (row or line.lstrip().startswith("second ")):
                print(line, end="", flush=True)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
