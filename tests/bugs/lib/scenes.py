"""How a script ends: with 0 if the store was right, 1 if the bug showed, and 2 if it could not set its scene."""

import atexit
import os
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from types import TracebackType
from typing import NoReturn


class NoScene(Exception):
    """The script could not set its scene."""


def no_scene(why: object) -> NoReturn:
    print(f"could not set the scene: {why}")
    sys.exit(2)


def main(scene: Callable[[str, bool], tuple[object, str]]) -> NoReturn:
    """Runs `scene(program, is_control)`, which returns whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, seen = scene(os.path.abspath(sys.argv[1]), "control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        no_scene(repr(error))
    print(("BUG: " if is_bug else "ok: ") + seen)
    sys.exit(1 if is_bug else 0)


def exit_without_scene(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    """A `sys.excepthook` for scripts that have no `main`."""
    traceback.print_exception(kind, error, trace)
    print(f"could not set the scene: {error!r}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


def memory_folder() -> str:
    """A new folder in memory, which the runner measures and removes."""
    scratch = os.environ.get("ABREAST_SCRATCH", "/dev/shm")
    os.makedirs(scratch, exist_ok=True)
    return tempfile.mkdtemp(dir=scratch)
