#!/usr/bin/env python3
"""Runs one group of the replay measurements, and prints its figures as CSV."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ABREAST = os.environ.get("ABREAST", Path(__file__).parents[2] / "target/release/abreast")
# Long enough for sixteen workers to be timed, with nothing but replay running.
ALONE = "--no-checkpoints --records 2000000"
# On a shared machine, others can only slow a run down, so the fastest of several is reported.
# That is off by default, since it multiplies the time. Set it on a busy machine. The gain was not
# measured, and no journal entry covers it.
REPEATS = int(os.environ.get("REPEATS", 1))


def row(*cells):
    print(*cells, sep=",", flush=True)


def abreast(arguments):
    """Runs a command whose last line is JSON."""
    command = [ABREAST, *arguments.split(), "--json"]
    return json.loads(subprocess.check_output(command, text=True).splitlines()[-1])


def table(runs):
    """Each run is a series, its x and the options. Rates are in thousands a second, the CPU time
    of each stage in nanoseconds a record, and delays in milliseconds."""
    row("series,x,rate,readable,submit,analyse,replay,store,stall,lag_max,stale,reads,percent_kept")
    runs = list(runs)
    rounds = [[abreast(f"bench replay {options}") for *_, options in runs] for _ in range(REPEATS)]
    for (series, x, _), results in zip(runs, zip(*rounds)):
        got = max(results, key=lambda got: got["readable_per_second"])
        rates = (got[name] // 1000 for name in ["records_per_second", "readable_per_second"])
        delays = (got[name] for name in ["longest_stall_ms", "lag_max_ms", "stale_ms"])
        row(series, x, *rates, *got["cpu_ns_per_record"].values(), *delays,
            got["reads_per_second"] // 1000, " ".join(map(str, got["percent_kept"])))


def workers():
    """Replay's own limit, by strategy and workers. In the control each worker has its own store."""
    counts = {"serial": [1], "graph": [4, 16], "sharded": [1, 4, 8, 16, 28]}
    control = "--no-checkpoints --records 1000000 --workload uniform --replay-threads 1 --stores 16"
    table([*((f"{name} {load}", n, f"{ALONE} --workload {load} --replay {name} --replay-threads {n}")
             for load in ["uniform", "viral"] for name in counts for n in counts[name]),
           ("control uniform", 16, control)])


def heat():
    """Sixteen workers, by the viral album's share, and with counters that every record writes."""
    strategies = {"graph": "--no-checkpoints --replay graph", "sharded": ALONE}
    kinds = {"hot-share": [0, 20, 50, 80], "hot-counters": [4]}
    table((f"{name} {kind}", x, f"{options} --replay-threads 16 --{kind} {x}")
          for kind in kinds for name, options in strategies.items() for x in kinds[kind])


def emulated():
    """A slower engine, which lets one thread replay 60,000 records a second."""
    def runs(cost, counts):
        for strategy in ["serial", "graph", "sharded"]:
            for n in [1] if strategy == "serial" else counts:
                records = {"serial": 60_000, "graph": 300_000, "sharded": 10_000 * max(n, 50)}
                options = f"--no-checkpoints --emulate {cost} --records {records[strategy]}"
                yield f"{strategy} {cost}", n, f"{options} --replay {strategy} --replay-threads {n}"
    table([*runs("busy", [4, 16]), *runs("waiting", [4, 16, 64, 128, 256])])


def pauses():
    """What might hold the readable position back, at 400,000 records a second and flat out."""
    paced = "--rate 400000 --records 1200000 --replay-threads 8 --memory-mib 8192"
    upsets = ["many-keys", "many-members", "delete-album", "held-worker"]
    busy = "--readers 8 --upset full-digest"
    table([("paced", "calm", paced),
           *(("paced", upset, f"{paced} --upset {upset}") for upset in upsets),
           ("paced", "readers", f"{paced} {busy}"),
           ("classic paced", "readers", f"{paced} {busy} --classic-snapshots 10")])


def snapshots():
    """Four workers flat out, with and without readers; and sixteen, with the classic pauses."""
    four = "--records 3000000 --replay-threads 4 --memory-mib 8192"
    busy = "--readers 8 --upset full-digest"
    sixteen = f"{ALONE} --replay-threads 16"
    table([("four", "calm", four),
           ("four", "readers and digest", f"{four} {busy}"),
           ("four", "readers in turns", f"{four} {busy} --in-turns"),
           ("four", "control", f"{ALONE} --replay-threads 4 --readers 8 --in-turns --stores 2"),
           ("classic four", "readers and digest", f"{four} {busy} --classic-snapshots 10"),
           ("sixteen", "calm", sixteen),
           *(("classic sixteen", ms, f"{sixteen} --classic-snapshots {ms}") for ms in [0, 1, 10])])


def stages():
    """The stages that all workers share, alone; and the contract's default run."""
    empty = "--empty --no-checkpoints --records 30000000"
    table([*(("empty", n, f"{empty} --replay-threads {n}") for n in [1, 4, 16]),
           *(("default", n, f"--replay-threads {n}") for n in [1, 4, 16])])


def half():
    """Replay and checkpoints together on half as many cores as the primary has in `lag`."""
    os.sched_setaffinity(0, range(6))
    table([("six cores", 3, "--records 6000000 --replay-threads 3 --memory-mib 4096")])


def sustained():
    """Sixteen workers with checkpoints, flat out. Each row is the state after so many seconds."""
    seconds = int(os.environ.get("SUSTAINED_SECONDS", 100))
    got = abreast(f"bench replay --replay-threads 16 --memory-mib 16384 --seconds {seconds}")
    row("seconds,million_records,memory_mb,disk_mb,debt_mb,checkpoints_due")
    for second, sample in list(enumerate(got["series"], 1))[4::5]:
        records, *sizes, due = sample.values()
        row(second, round(records / 1e6, 1), *(size // 10**6 for size in sizes), due)
    row("# records/s", got["records_per_second"], "CPU ns", *got["cpu_ns_per_record"].values())


# The cores and options of each node. The load has the cores that are left.
PRIMARY = ("0-11", "--threads 10")
BACKUPS = {
    "serial": ("12-15", "--threads 1 --replay serial"),
    "sharded on 5 cores": ("16-20", "--threads 1 --replay-threads 5"),
    "sharded on 8 cores": ("21-28", "--threads 1 --replay-threads 8"),
}
LOAD_CORES = set(range(29, 32))


@contextlib.contextmanager
def cluster():
    """Starts the nodes, and gives each one's client port and process, the primary's first."""
    base, nodes = random.randrange(10_000, 20_000, 20), {}
    with tempfile.TemporaryDirectory(prefix="abreast-replay-") as folder:
        coordinator = f"--coordinator file://{folder}/coordinator"
        members = ",".join(f"n{n}=127.0.0.1:{base + 10 + n}" for n in range(1 + len(BACKUPS)))
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        subprocess.run(f"{ABREAST} init {coordinator} --members {members}".split(), check=True, **quiet)
        try:
            for n, (cores, options) in enumerate([PRIMARY, *BACKUPS.values()]):
                command = (f"taskset -c {cores} {ABREAST} node --name n{n} --dir {folder}/n{n}"
                           f" --listen 127.0.0.1:{base + n} --peer-listen 127.0.0.1:{base + 10 + n}"
                           f" {coordinator} --memory 16GiB {options}")
                nodes[base + n] = subprocess.Popen(command.split(), **quiet)
            os.sched_setaffinity(0, LOAD_CORES)
            yield nodes
        finally:
            for node in nodes.values():
                node.kill()
                node.wait()


def readable(port):
    """A node's readable position, or None if it does not answer."""
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 0.05) as link:
        link.sendall(b"*2\r\n$4\r\nINFO\r\n$11\r\nreplication\r\n")
        return int(link.recv(1 << 16).split(b"readable_position:")[1].split()[0])


def lags(options, stop=None):
    """Writes to a new cluster, and prints each backup's worst lag in each second. It is taken from
    the nodes' readable positions, since a backup that is far behind refuses the load's reads."""
    with cluster() as nodes:
        primary, *backups = nodes
        history, worst, done = [], {}, threading.Event()

        def watch():
            while not done.wait(0.02):
                now, ahead = time.monotonic(), readable(primary)
                if not history and (ahead or 0) < 10_000:
                    continue
                history.append((now, ahead or history[-1][1]))
                second = int(now - history[0][0])
                for port in backups:
                    shown[port] = (None if port in stopped else readable(port)) or shown.get(port, 0)
                    since = next((at for at, position in history if position > shown[port]), now)
                    worst[second, port] = max(worst.get((second, port), 0), now - since)
                if stop and (second in stop) != bool(stopped):
                    stopped.symmetric_difference_update([backups[-1]])
                    nodes[backups[-1]].send_signal(signal.SIGSTOP if stopped else signal.SIGCONT)

        shown, stopped, watcher = {}, set(), threading.Thread(target=watch)
        watcher.start()
        try:
            got = abreast(f"bench load 127.0.0.1:{primary} --backups {len(backups)} --warmup 0"
                          f" --threads 2 --reads-per-write 0 {options}")
        finally:
            done.set()
            watcher.join()
    row("second,writes", *BACKUPS)
    for second, figures in enumerate(got["series"]):
        row(second, figures["writes"] // 1000, *(round(worst.get((second, p), 0) * 1000) for p in backups))


def lag():
    """The primary's best rate of writes alone, with a serial backup beside two default ones."""
    lags("--ceiling --seconds 20")


def catch_up():
    """400,000 writes a second, while the last backup is stopped for ten seconds."""
    lags("--rate 400000 --seconds 26", stop=range(3, 13))


GROUPS = [workers, heat, emulated, pauses, snapshots, stages, half, sustained, lag, catch_up]

if __name__ == "__main__":
    by_name = {group.__name__: group for group in GROUPS}
    if sys.argv[1:] == ["--list"]:
        print(*by_name)
    elif len(sys.argv) == 2 and sys.argv[1] in by_name:
        by_name[sys.argv[1]]()
    else:
        sys.exit(f"usage: {sys.argv[0]} --list | {' | '.join(by_name)}")
