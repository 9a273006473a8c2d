# case: B428 mended alone
"""Celery's and RQ's workers exit for good when the primary is cut off, instead of following the failover.

Both use their Sentinel settings, as docs/use/clients.md says, and RQ has the manual's options for redis-py. They are
idle, and wait for jobs. The primary loses the other nodes and etcd for 10 s, and a backup takes over. The old primary
ends each wait with `-MASTERDOWN`. Neither library takes that for a lost connection: Celery logs "Unrecoverable error"
and exits with 1, and RQ usually exits with 0. No later job is run. A freeze of 3 s often ends Celery too.

usage: script ABREAST [control]      `control` kills the primary instead, and both workers follow.
It needs etcd, nft, a network namespace of its own, and Celery and RQ in this Python.
"""

import atexit
import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from clients_rig import Network

BASE, CUT_SECONDS = 24800, 10
APPLICATION = f"""
import rq
from celery import Celery
from redis import Sentinel
from redis.backoff import NoBackoff
from redis.exceptions import MasterDownError
from redis.retry import Retry

nodes = [("127.0.0.1", {BASE} + i) for i in range(3)]
primary = Sentinel(
    nodes,
    sentinel_kwargs=dict(socket_timeout=1, retry=Retry(NoBackoff(), 0)),
    socket_timeout=5,
    retry=Retry(NoBackoff(), 0),
    retry_on_error=[MasterDownError],
).master_for("abreast")
app = Celery("jobs", broker=";".join("sentinel://%s:%d" % node for node in nodes))
app.conf.broker_transport_options = dict(master_name="abreast")

def mark(name):
    open(name, "w").close()

task = app.task(name="mark")(mark)

def submit(label):
    rq.Queue(connection=primary).enqueue("jobs.mark", "rq." + label)
    task.delay("celery." + label)
"""
WORKERS = {
    "rq": ["-c", "import jobs, rq; rq.Worker(['default'], connection=jobs.primary).work()"],
    "celery": ["-m", "celery", "-A", "jobs", "worker", "-c", "1"],
}


def end_group(leader: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)


def start_worker(folder: Path, name: str) -> subprocess.Popen[bytes]:
    with open(folder / f"{name}.log", "wb") as log:
        command = [sys.executable, *WORKERS[name]]
        worker = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, start_new_session=True)
    atexit.register(end_group, worker.pid)
    return worker


def both_run_a_job(folder: Path, label: str, patience: float) -> bool:
    subprocess.run([sys.executable, "-c", f"import jobs; jobs.submit({label!r})"], cwd=folder, check=True)
    end = time.monotonic() + patience
    while not all((folder / f"{name}.{label}").exists() for name in WORKERS):
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def main() -> int:
    cluster = Network(sys.argv[1], BASE)
    primary, folder = cluster.ready(), Path(cluster.dir)
    (folder / "jobs.py").write_text(APPLICATION)
    workers = {name: start_worker(folder, name) for name in WORKERS}
    assert both_run_a_job(folder, "before", 40)
    time.sleep(1)
    if "control" in sys.argv[2:]:
        cluster.kill(primary)
    else:
        cluster.cut(primary)
    time.sleep(CUT_SECONDS)
    cluster.heal(primary)
    assert cluster.ready() not in (None, primary)
    if both_run_a_job(folder, "after", 20):
        print("both workers followed the failover")
        return 0
    for name, worker in workers.items():
        errors = [line for line in (folder / f"{name}.log").read_text().splitlines() if "Error" in line]
        print(f"{name}: exit status {worker.poll()}, after {errors[-1:]}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
