#!/usr/bin/env python3
"""Measures the CPU time of writes with deadlines, on a primary and a backup, beside the same writes without.

Each case starts two clusters, one for each kind of write, and gives them bursts of pipelined writes in turn, so that
both meet the same machine. The times are those of whole processes, checkpoints and merges included. Values have 64
bytes. It needs redis-benchmark and redis-cli. The data is kept in $TMPDIR.
"""

import argparse
import copy
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from local_cluster import Cluster, add_options

KEY, VALUE = "session:__rand_int__", "__rand_int__" * 5 + "abcd"
SET, ALL_NEW, BURSTS = f"SET {KEY} {VALUE}", 2_000_000_000, 10


@dataclass
class Case:
    write: str
    """With a deadline. It is compared with a plain SET."""
    renews: bool = False
    """The keys exist, and each is written about `--renewals` times."""
    expires: bool = False
    """The measurement lasts until every key has been swept."""


CASES = {
    "new": Case(f"{SET} EX 3600"),
    "set": Case(f"{SET} EX 3600", renews=True),
    "expire": Case(f"EXPIRE {KEY} 3600", renews=True),
    "new-swept": Case(f"{SET} EX 4", expires=True),
    "set-swept": Case(f"{SET} EX 4", renews=True, expires=True),
}


class Measured(Cluster):
    def ask(self, command: str) -> str:
        program = ["redis-cli", "-p", str(self.args.port), *command.split()]
        return subprocess.run(program, capture_output=True, text=True, check=False).stdout.strip()

    def wait_for(self, command: str, reply: str) -> None:
        deadline = time.monotonic() + 60
        while (last := self.ask(command)) != reply:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command} still gives {last}")
            time.sleep(0.1)

    def send(self, command: str, count: int, keys: int) -> None:
        options = f"-p {self.args.port} -c 8 -P 128 -n {count} -r {keys} {command}"
        subprocess.run(["redis-benchmark", *options.split()], stdout=subprocess.DEVNULL, check=True)

    def cpu_micros(self) -> list[float]:
        """Of each node. A tick is 10 ms."""
        stats = (Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in self.nodes)
        return [(int(stat[11]) + int(stat[12])) * 1e4 for stat in stats]


def measure(name: str, args: argparse.Namespace) -> None:
    case, other = CASES[name], copy.copy(args)
    other.port += 10
    keys = args.writes // args.renewals if case.renews else ALL_NEW
    with Measured(args, "plain") as plain, Measured(other, name) as timed:
        plain.start()
        timed.start()
        for cluster, first in ((plain, SET), (timed, case.write if case.expires else f"{SET} EX 3600")):
            cluster.wait_for("SET ready 1 PX 1", "OK")
            if case.renews:
                cluster.send(first, 3 * keys, keys)
        before = plain.cpu_micros() + timed.cpu_micros()
        for _ in range(BURSTS):
            plain.send(SET, args.writes // BURSTS, keys)
            timed.send(case.write, args.writes // BURSTS, keys)
        if case.expires:
            timed.wait_for("DBSIZE", "0")
        after = plain.cpu_micros() + timed.cpu_micros()
    each = [(end - start) / args.writes for start, end in zip(before, after, strict=True)]
    cells = (f"{each[node]:.2f} | {each[node + 2]:.2f} | {each[node + 2] / each[node]:.2f}" for node in (0, 1))
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--writes", type=int, default=3_000_000)
    parser.add_argument("--renewals", type=int, default=10)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.set_defaults(memory="2GiB", zones="a,b", node_options="--threads 2")
    args = parser.parse_args()
    print("| µs a write | primary: without | with | ratio | backup: without | with | ratio |")
    for name in args.cases:
        measure(name, args)


if __name__ == "__main__":
    main()
