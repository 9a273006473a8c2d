"""A cluster whose nodes each have clocks of their own, which a script can set. It needs cc, on x86-64.

Only the node processes are affected: a preloaded library adds an error to what they read."""

import os
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any

from cluster import Cluster, Err
from shim import built

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* Of the wall clock, and of CLOCK_BOOTTIME. Then by how many percent the wall clock is fast, and since when. */
static volatile long *error_ms;
static int read_clock(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    long ms = clock == CLOCK_REALTIME ? error_ms[0] : clock == CLOCK_BOOTTIME ? error_ms[1] : 0;
    if (clock == CLOCK_REALTIME)
        ms += (time->tv_sec * 1000 + time->tv_nsec / 1000000 - error_ms[3]) * error_ms[2] / 100;
    if (ms) struck();
    long nanos = time->tv_nsec + ms % 1000 * 1000000 + 1000000000;
    time->tv_sec += ms / 1000 + nanos / 1000000000 - 1;
    time->tv_nsec = nanos % 1000000000;
    return result;
}
/* The node calls the kernel's vDSO without libc, so this process's copy of that is made to jump here. */
__attribute__((constructor)) static void start(void) {
    error_ms = mmap(0, 32, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERRORS"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = read_clock;
    unsigned char *code = entry, jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    if (code[0] == 0xe9) code += 5 + *(int *)(code + 1);
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, sizeof jump, (off_t)code) != sizeof jump) abort();
}
"""


class Clocked(Cluster):
    """`walls` has the seconds by which each node's wall clock is ahead at the start."""

    def __init__(self, binary: str, base: int, n: int = 3, walls: Sequence[float] = (), **options: Any) -> None:
        self.first_walls = dict(enumerate(walls))
        self.files: dict[int, int] = {}
        super().__init__(binary, base, n=n, **options)

    def start(self, i: int) -> None:
        library, errors = built(SHIM), f"{self.dir}/clock{i}"
        if i not in self.files:
            self.files[i] = os.open(errors, os.O_RDWR | os.O_CREAT)
            os.write(self.files[i], bytes(32))
            self.set_wall(i, self.first_walls.get(i, 0))
        words = [self.bin, "node", "--name", f"n{i}", "--dir", f"{self.dir}/n{i}", "--coordinator", self.url]
        words += ["--listen", f"127.0.0.1:{self.base + i}", "--peer-listen", f"127.0.0.1:{self.base + 10 + i}"]
        words += ["--threads", "2", "--replay-threads", "2", "--memory", self.memory, *self.extra]
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            env = {**os.environ, "LD_PRELOAD": library, "CLOCK_ERRORS": errors}
            self.p[i] = subprocess.Popen(words, stdout=log, stderr=log, env=env)

    def set_wall(self, i: int, seconds: float) -> None:
        os.pwrite(self.files[i], struct.pack("q", int(seconds * 1000)), 0)

    def set_monotonic(self, i: int, seconds: float) -> None:
        os.pwrite(self.files[i], struct.pack("q", int(seconds * 1000)), 8)

    def set_both(self, i: int, wall: float, monotonic: float) -> None:
        os.pwrite(self.files[i], struct.pack("qq", int(wall * 1000), int(monotonic * 1000)), 0)

    def run_fast(self, i: int, percent: int) -> None:
        os.pwrite(self.files[i], struct.pack("q", int(time.time() * 1000)), 24)
        os.pwrite(self.files[i], struct.pack("q", percent), 16)

    def ask(self, *command: Any, wait: float = 20) -> Any:
        """Sends a command to the primary until it is not refused."""
        end = time.monotonic() + wait
        while isinstance(reply := self.conn(self.primary())(*command), Err):
            assert time.monotonic() < end, reply
            time.sleep(0.1)
        return reply


def wait_until(holds: Callable[[], Any], seconds: float = 30) -> None:
    end = time.monotonic() + seconds
    while not holds():
        assert time.monotonic() < end, "waited in vain"
        time.sleep(0.1)


def judge(shows: Callable[[str, bool], object]) -> None:
    """Exits with 1 if `shows(binary, is_control)` is true, with 0 if not, and with 2 if it fails."""
    try:
        verdict = int(bool(shows(sys.argv[1], sys.argv[2:] == ["control"])))
    except Exception as error:
        print("could not set the scene:", repr(error))
        verdict = 2
    sys.exit(verdict)
