#!/usr/bin/env python3
# case: B83 mended
# case: B83 mended -- often
"""The primary's CLOCK_BOOTTIME jumps ahead by 0.42 s. The cluster clock takes that for a stall, and so keys end that much early.
Should: no key goes more than 250 ms early, whatever one node's clock says. Needs gcc, on x86-64.
usage: monotonic_jump_ends_keys_early.py ABREAST [often]   (exit 1: the bug shows)
With `often` it goes on jumping, by 0.09 s twenty times a second."""

from cluster import *
import struct
from shim import built

NODE = 0
SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *jump_ms;
static int read_clock(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_BOOTTIME) {
        if (*jump_ms) struck();
        time->tv_nsec += *jump_ms * 1000000;
        time->tv_sec += time->tv_nsec / 1000000000;
        time->tv_nsec %= 1000000000;
    }
    return result;
}
/* The node calls the kernel's vDSO without libc, so this process's copy of that is made to jump here. */
__attribute__((constructor)) static void start(void) {
    jump_ms = mmap(0, 8, PROT_READ, MAP_SHARED, open(FOLDER "/jump", O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = read_clock;
    unsigned char *code = entry, jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    if (code[0] == 0xe9) code += 5 + *(int *)(code + 1);
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, sizeof jump, (off_t)code) != sizeof jump) abort();
}
"""


class Jumping(Cluster):
    def start(s, i):
        if i == NODE:
            open(f"{s.dir}/jump", "wb").write(bytes(8))
            os.environ["LD_PRELOAD"] = built(SOURCE, FOLDER=f'"{s.dir}"')
        super().start(i)
        os.environ.pop("LD_PRELOAD", None)


def keep_jumping(path):
    with open(path, "r+b", 0) as jump:
        for total in range(510, 100_000, 90):
            time.sleep(0.05)
            os.pwrite(jump.fileno(), struct.pack("q", total), 0)


def main():
    cl = Jumping(sys.argv[1], 23720, n=4)
    assert cl.ready() == NODE
    client, sent = cl.conn(NODE), time.monotonic()
    assert client("SET", "lock", "mine", "PX", 1000) == "OK"
    with open(f"{cl.dir}/jump", "r+b") as jump:
        jump.write(struct.pack("q", 420))
    if sys.argv[2:]:
        threading.Thread(target=keep_jumping, args=[f"{cl.dir}/jump"], daemon=True).start()
    while client("GET", "lock") is not None:
        assert time.monotonic() < sent + 10
        time.sleep(0.005)
    lasted = time.monotonic() - sent
    print(f"a lock of 1 s lasted {lasted:.2f} s")
    return 1 if lasted < 0.75 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print("could not set the scene:", repr(error))
        sys.exit(2)
