"""Notes for the runner each process of the program that crashes, and each node that exits unasked.

Python loads this into every script of a case, and into the scripts that those start, since it is on their path.
Only a process's parent learns how it ended, and a wrapper would take the signals that are meant for the node.
"""

import atexit
import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

CRASHES = signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGTRAP, signal.SIGSYS
# A node aborts when it panics, and the other commands exit with 101. A shell adds 128 to its child's signal.
CRASH_STATUSES = {101, *(-number for number in CRASHES), *(128 + number for number in CRASHES)}
STOPS = signal.SIGTERM, signal.SIGINT, signal.SIGKILL
PROGRAM = os.environ["ABREAST_WATCHED"]
NOTES = os.open(os.environ["ABREAST_WATCH_NOTES"], os.O_WRONLY | os.O_APPEND)


@dataclass
class Child:
    command: str
    log: str | None
    may_exit: bool


# By process id, until their end has been seen.
children: dict[int, Child] = {}


def is_program(word: str) -> bool:
    """Some scripts run a copy of the program, or another release."""
    return word == PROGRAM or (os.path.basename(word).startswith("abreast") and os.path.isfile(word))


def note(**fields: object) -> None:
    os.write(NOTES, json.dumps(fields).encode() + b"\n")


def last_words(log: str | None) -> list[str]:
    with contextlib.suppress(OSError):
        if log and os.path.isfile(log):
            return Path(log).read_bytes()[-4000:].decode(errors="replace").splitlines()[-6:]
    return []


def ended(pid: int, status: int) -> None:
    child = children.pop(pid, None)
    if child and (status in CRASH_STATUSES or not child.may_exit):
        kind = "crash" if status in CRASH_STATUSES else "exit"
        note(kind=kind, status=status, command=child.command, last_words=last_words(child.log))


def look_at(pid: int) -> None:
    """Leaves an ended process for the script to wait for."""
    with contextlib.suppress(ChildProcessError):
        end = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if end and end.si_code in (os.CLD_EXITED, os.CLD_KILLED, os.CLD_DUMPED):
            ended(pid, end.si_status if end.si_code == os.CLD_EXITED else -end.si_status)


def allow_exit(pid: int) -> None:
    if child := children.get(pid):
        child.may_exit = True


def end_scene() -> None:
    """What follows is cleaning up, which may take a node's disk away before it kills the node."""
    for pid in list(children):
        look_at(pid)
        allow_exit(pid)


def register_after_scene(handler: Callable[..., object], *arguments: Any, **options: Any) -> object:
    """Handlers run in reverse order, so `end_scene` must be the last to be registered."""
    register(handler, *arguments, **options)
    atexit.unregister(end_scene)
    register(end_scene)
    return handler


def before_signal(target: int, number: int) -> None:
    """`target` is as for kill(2). A node that had ended before the signal was not asked."""
    if number in STOPS:
        for pid in list(children):
            with contextlib.suppress(ProcessLookupError):
                if target in (pid, -os.getpgid(pid)):
                    look_at(pid)
                    allow_exit(pid)


class WatchedPopen(subprocess.Popen):  # type: ignore[type-arg]
    def __init__(self, args: Any, *more: Any, **options: Any) -> None:
        super().__init__(args, *more, **options)
        # The program may come after others, such as `unshare` or `sh -c`.
        words = " ".join(map(str, args if isinstance(args, list | tuple) else [args])).split()
        if commands := [command for word, command in pairwise(words) if is_program(word)]:
            output = options.get("stderr")
            log = getattr(options.get("stdout") if output == subprocess.STDOUT else output, "name", None)
            is_node = "node" in commands or "up" in commands
            children[self.pid] = Child(" ".join(words), log if isinstance(log, str) else None, may_exit=not is_node)

    def __setattr__(self, name: str, value: Any) -> None:
        if name == "returncode" and value is not None:
            ended(self.pid, value)
        super().__setattr__(name, value)

    def communicate(self, *arguments: Any, **options: Any) -> Any:
        """A script that runs a node to its end, as `subprocess.run` does, expects it to refuse to start."""
        allow_exit(self.pid)
        return super().communicate(*arguments, **options)


def precede(name: str, hook: Callable[..., None]) -> None:
    """Has `hook` called before each call of a function of `os`, with the same arguments."""
    function = getattr(os, name)

    def both(*arguments: Any) -> Any:
        hook(*arguments)
        return function(*arguments)

    setattr(os, name, both)


setattr(subprocess, "Popen", WatchedPopen)  # noqa: B010
precede("kill", before_signal)
precede("killpg", lambda group, number: before_signal(-group, number))
precede("_exit", lambda _: end_scene())
register = atexit.register
register(end_scene)
setattr(atexit, "register", register_after_scene)  # noqa: B010
os.register_at_fork(after_in_child=children.clear)
note(kind="watching")
