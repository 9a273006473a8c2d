# case: B100 mended -- backlog
# case: B374 mended -- long
# case: B588 mended -- long squeezed
# case: B588 mended -- backlog long
# case: B588 mended -- backlog long steady
# case: B588 mended -- backlog once
# case: B588 mended -- scripts
# case: B588 mended -- once repeated
# case: B660 open -- long squeezed remembered
"""Another program has won all but 10 MiB of each disk, and FLUSHALL is refused, or frees nothing.

Promise (P119): "On a full disk FLUSHALL is taken and gives room back". These words add to the scene:

`backlog`: checkpoints of new data have found no room, and have piled up until writes were refused as overloaded.
`once`: ONCE has saved 4 MB of replies. `long`: 12 MB, which a flush cannot write again.
`steady`: no checkpoint of the backlog takes room until after the flush. Without this, `backlog long` is only a guard.
`squeezed`: the program takes 4 MiB more after the flush.
`scripts`: 8 MB of scripts are stored, and only 8 MiB are left.
`repeated`: ten flushes come in one pipeline, and 16 MiB are left.
`remembered`: no reply may be forgotten even if there is no room, as P185 promises.

No write may run twice. No reply may be forgotten, unless neither they nor the deletions have room.
It needs root, for small disks.
"""

import base64
import contextlib
import os
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any

import layout
from operator_rig import Rig, own_mounts, run, verdict, wait_for
from shim import Shim

# While the file FLAG exists, the store alone finds the disk full. So no checkpoint can win a race with the script.
FULL_STORE = r"""
#include <stdio.h>
ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!access(FLAG, F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/pool"))
        return struck(), errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""


def main() -> None:
    own_mounts()
    rig, words = Rig(sys.argv[1], n=2, disk_mib=2000), sys.argv[2:]
    flag = Path(rig.dir, "full")
    with Shim(FULL_STORE, FLAG=f'"{flag}"').preloaded() if "backlog" in words else contextlib.nullcontext():
        client = rig.up().conn(0)

    def leave(mib: int) -> None:
        """Stands in for the other program, without taking the memory."""
        for i in (1, 0):
            rig.resize(i, (shutil.disk_usage(rig.disk(i)).used >> 20) + mib)

    def leave_of_reserve(mib: int) -> None:
        for i in rig.p:
            rig.p[i].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, rig.p[i].pid, os.WSTOPPED)
        for i in rig.p:
            reserve = f"{rig.folder(i)}/reserve"
            os.truncate(reserve, min(mib << 20, os.path.getsize(reserve)))
        leave(1)
        for i in rig.p:
            rig.p[i].send_signal(signal.SIGCONT)

    def store_mib() -> int:
        return max(layout.pool_mib(rig.folder(i)) for i in rig.p)

    def ask(*request: Any) -> Any:
        return min((rig.conn(i)(*request) for i in rig.p), key=lambda reply: str(reply).startswith("READONLY"))

    client("SET", "long", long := os.urandom(60_000))
    client("ONCE", "counter", 1, "INCR", "n")
    numbers = range(1, 200 if "long" in words else 65 if "once" in words else 2)
    for number in numbers:
        client("ONCE", "reader", number, "GET", "long")
    for _ in range(80 if "scripts" in words else 0):
        client("SCRIPT", "LOAD", b"return '%s'" % base64.b64encode(os.urandom(75000)))
    for _ in range(100):
        client("MSET", *[word for _ in range(1000) for word in (os.urandom(30).hex(), os.urandom(1000))])
    if rig.cli("verify", 0)[0] != 0:
        verdict(2, "could not load the data")
    if "backlog" in words:
        flag.touch()
        if not any("overloaded" in client("SET", f"new:{n}", os.urandom(100_000)) for n in range(3000)):
            verdict(2, "no backlog formed")
    leave(200)  # The nodes give up their spare log files, and begin small ones.
    for _ in range(2):
        ask("DEL", "long")
        ask("DEL", "n")
        time.sleep(3)
    leave_of_reserve(8 if "scripts" in words else 16 if "repeated" in words else 10)
    # The room then comes and goes with each attempt at a checkpoint.
    if swings := "backlog" in words and len(numbers) > 1 and "steady" not in words:
        flag.unlink()
    time.sleep(1)
    if swings and "long" in words:
        wait_for(lambda: ask("DEL", "none") == 0, 20, 0.02)

    before, began = store_mib(), time.time()
    replies = [rig.conn(i).pipe([("FLUSHALL",)] * (10 if "repeated" in words else 1)) for i in rig.p]
    flag.unlink(missing_ok=True)
    if not any("OK" in its for its in replies):
        verdict(1, f"FLUSHALL got {replies}")
    if "squeezed" in words:
        leave_of_reserve(6)
    if not wait_for(lambda: store_mib() < before / 2, 40):
        verdict(1, f"the store took {before} MiB, and takes {store_mib()}\n{rig.cli('status', 0)[1]}")
    took = time.time() - began
    leave(1000)
    if not wait_for(lambda: ask("SET", "n", 10) == "OK", 20):
        verdict(1, "writes are refused, though there is room")
    kept = sum(ask("ONCE", "reader", number, "GET", "long") == long for number in numbers)
    repeat, checked = ask("ONCE", "counter", 1, "INCR", "n"), rig.cli("verify", 0)[0]
    may_forget = "long" in words and ("squeezed" in words or "backlog" in words) and "remembered" not in words
    verdict(
        repeat != 1 or checked != 0 or (kept < len(numbers) and not may_forget),
        f"freed in {took:.0f} s; {kept} of {len(numbers)} replies kept; a repeat got {repeat}; verify gave {checked}",
    )


run(main)
