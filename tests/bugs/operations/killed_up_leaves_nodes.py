# case: B501 mended
"""`abreast up` is killed just after it has started a node. That node runs on, and holds its ports and its folder.

Usage: script ABREAST [control]

In the control, the kill comes a second later.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from scenes import NoScene, main, memory_folder


def is_running(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    return False


def survivors(program: str, is_control: bool) -> list[int]:
    command = [program, "up", "--dir", memory_folder(), "--", "--memory=32MiB", "--threads=1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True) as up:
        children = Path(f"/proc/{up.pid}/task/{up.pid}/children")
        while not (nodes := [int(pid) for pid in children.read_text().split()]):
            if up.poll() is not None:
                raise NoScene("it started no node")
        time.sleep(is_control)
        up.kill()
    deadline = time.monotonic() + 10
    while (nodes := list(filter(is_running, nodes))) and time.monotonic() < deadline:
        time.sleep(0.05)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(up.pid, signal.SIGKILL)
    return nodes


def scene(program: str, is_control: bool) -> tuple[object, str]:
    is_left = any(survivors(program, is_control) for _ in range(5))
    return is_left, f"{'a' if is_left else 'no'} node outlived it"


main(scene)
