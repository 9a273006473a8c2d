# case: B354 mended
"""One of the primary's client threads is stuck, while all its other threads go on.

Its clients get no answer, so the health checks must fail, and another node must take over. Once the thread moves again,
its node must be healthy. The script stops that thread of its own child as a debugger would. `control` stops nothing.
"""

import ctypes
import os
import sys
import time
from pathlib import Path

from operator_rig import Rig, run, verdict, wait_for

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000
CHECKS = ("/health", "/ready", "/primary", "/backup")


def ptrace(request: int, thread: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None):
        verdict(2, f"the thread cannot be traced: {os.strerror(ctypes.get_errno())}")


def main() -> None:
    rig = Rig(sys.argv[1]).up()
    node = rig.primary()
    if "control" in sys.argv:
        time.sleep(15)
        verdict(not rig.passes(node, "/primary"), "an idle primary was asked after 15 s")
    tasks = Path(f"/proc/{rig.p[node].pid}/task").iterdir()
    thread = next(int(task.name) for task in tasks if (task / "comm").read_text() == "clients\n")
    ptrace(PTRACE_SEIZE, thread)
    ptrace(PTRACE_INTERRUPT, thread)
    os.waitpid(thread, WAIT_ALL)
    try:
        is_noticed = wait_for(lambda: all(rig.http(node, path)[0] == 503 for path in CHECKS), 40)
        has_moved = wait_for(lambda: any(rig.passes((node + step) % 3, "/primary") for step in (1, 2)), 30)
    finally:
        ptrace(PTRACE_DETACH, thread)
    is_back = wait_for(lambda: rig.passes(node, "/health") and rig.passes(node, "/ready"), 30)
    verdict(
        not (is_noticed and has_moved and is_back),
        f"the checks failed: {bool(is_noticed)}; the role moved: {bool(has_moved)}; it came back: {bool(is_back)}",
    )


run(main)
