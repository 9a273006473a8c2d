"""What the checks of Python's job queues share."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

URL = os.environ["REDIS_URL"]
JOBS = 40
SQUARES = [number * number for number in range(JOBS)]
# In seconds. It only ends a check that has already failed.
PATIENCE = 50


@contextmanager
def worker(module: str, *args: str) -> Iterator[None]:
    """Runs a library's own worker program, which can import the modules of this folder."""
    command = [sys.executable, "-m", module, *args]
    with subprocess.Popen(command, cwd=Path(__file__).parent, start_new_session=True) as process:
        try:
            yield
            assert process.poll() is None, "the worker has ended"
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def square(number: int) -> int:
    return number * number


def total(numbers: list[int]) -> int:
    return sum(numbers)
