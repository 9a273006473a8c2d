"""One run of one script: its processes, what they take, and its outcome."""

import contextlib
import enum
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from runner.cases import Case
from runner.costs import Cost
from runner.deaths import WATCH, read_deaths

ROOT = Path(__file__).resolve().parents[3]
UNSHARE = ["unshare", "--net"] + ["--map-root-user"] * (os.geteuid() != 0)
ISOLATED = [*UNSHARE, "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# How long a script has to clean up after SIGTERM.
GRACE_S = 10


class Outcome(enum.Enum):
    RIGHT = "the store was right"
    BUG = "the bug showed"
    NO_SCENE = "no scene"
    CRASH = "crashed"
    DEATH = "a node died"
    TIMEOUT = "timed out"


@dataclass(frozen=True)
class Setup:
    abreast: Path
    # The folder of the topics.
    folder: Path
    logs: Path
    limit_s: float
    is_measuring: bool


@dataclass(frozen=True)
class Process:
    pid: int
    cpu_seconds: float
    resident_bytes: int


def can_isolate() -> bool:
    return shutil.which("unshare") is not None and subprocess.run([*ISOLATED, "true"], check=False).returncode == 0


def processes_in(session: int) -> list[Process]:
    found = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):  # It has just ended.
            if os.getsid(pid) == session:
                # The fields of proc_pid_stat(5) from the third on. The times include those of ended children.
                fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
                cpu_seconds = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
                found.append(Process(pid, cpu_seconds, int(fields[21]) * os.sysconf("SC_PAGESIZE")))
    return found


def bytes_in(folder: str) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):  # It has just been deleted.
                total += os.lstat(os.path.join(parent, name)).st_blocks * 512
    return total


class Attempt:
    """A script that runs in a session and a network namespace of its own."""

    def __init__(self, case: Case, setup: Setup) -> None:
        self.case, self.setup = case, setup
        self.scratch = tempfile.mkdtemp(prefix="abreast-", dir="/dev/shm")
        clients = ROOT / "target/test-clients/venv/bin/python"
        script, *arguments = case.command.split()
        words = [clients if clients.exists() else sys.executable, setup.folder / script, setup.abreast, *arguments]
        name = case.command.replace("/", "-").replace(" ", "-")
        descriptor, log_path = tempfile.mkstemp(prefix=f"{name}.", suffix=".log", dir=setup.logs)
        self.log, self.notes = Path(log_path), Path(log_path).with_suffix(".deaths")
        self.notes.touch()
        self.shims = self.log.with_suffix(".shims")
        self.shims.mkdir()
        environment = {
            **os.environ,
            "ABREAST_SCRATCH": self.scratch,
            "ABREAST_SHIMS": str(self.shims),
            "ABREAST_WATCHED": str(setup.abreast),
            "ABREAST_WATCH_NOTES": str(self.notes),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUNBUFFERED": "1",
            "PYTHONPATH": f"{WATCH}:{ROOT}/tests/bugs/lib:{ROOT}/clients/python",
        }
        with open(descriptor, "wb") as log:
            self.process = subprocess.Popen(
                [*ISOLATED, *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )
        self.began = self.sampled = time.monotonic()
        self.has_timed_out = False
        self.cpu_seconds, self.peak_cores, self.peak_bytes = 0.0, 0.0, 0

    def poll(self) -> Outcome | None:
        """The outcome, once the script has ended."""
        status, overdue = self.process.poll(), time.monotonic() - self.began - self.setup.limit_s
        if status is None:
            if overdue > GRACE_S:
                self.process.kill()
            elif overdue > 0 and not self.has_timed_out:
                self.has_timed_out = True
                self.process.terminate()
            if self.setup.is_measuring and time.monotonic() - self.sampled >= 1:
                self.sample()
            return None
        deaths = read_deaths(self.notes)
        if deaths is None:
            return self.explained(Outcome.CRASH, "The script ran without the watch over its nodes.\n")
        if unexpected := [death for death in deaths if death.kind not in self.case.nodes_may]:
            return self.explained(Outcome.DEATH, "".join(death.describe() for death in unexpected[:2]))
        if self.has_timed_out:
            return Outcome.TIMEOUT
        if status == 0 and (idle := self.idle_shims()):
            return self.explained(Outcome.NO_SCENE, f"{idle[0]}\nThis shim never struck, so the pass means nothing.\n")
        # Python exits with 1 on an exception too.
        if status == 1 and "Traceback" in self.output():
            return Outcome.CRASH
        return {0: Outcome.RIGHT, 1: Outcome.BUG, 2: Outcome.NO_SCENE}.get(status, Outcome.CRASH)

    def idle_shims(self) -> list[str]:
        """The source of each that lib/shim.py has built, and whose `struck()` no process has called."""
        return [path.read_text() for path in self.shims.glob("*.awaited") if not path.with_suffix("").is_symlink()]

    def explained(self, outcome: Outcome, why: str) -> Outcome:
        with self.log.open("a") as log:
            log.write(why)
        return outcome

    def sample(self) -> None:
        processes, now = processes_in(self.process.pid), time.monotonic()
        cpu_seconds = sum(process.cpu_seconds for process in processes)
        self.peak_cores = max(self.peak_cores, (cpu_seconds - self.cpu_seconds) / (now - self.sampled))
        # Disks that the script has mounted show only through the root of its own processes.
        file_bytes = max((bytes_in(f"/proc/{it.pid}/root{self.scratch}") for it in processes), default=0)
        self.peak_bytes = max(self.peak_bytes, sum(it.resident_bytes for it in processes) + file_bytes)
        self.cpu_seconds, self.sampled = cpu_seconds, now

    def cost(self) -> Cost:
        amounts = time.monotonic() - self.began, self.peak_cores, self.peak_bytes / 2**30
        return Cost(*(max(1, math.ceil(amount)) for amount in amounts))

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def close(self) -> None:
        """Removes whatever the script has left, which would slow the cases after it."""
        for process in processes_in(self.process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.scratch, ignore_errors=True)
