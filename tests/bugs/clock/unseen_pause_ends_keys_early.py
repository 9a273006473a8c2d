#!/usr/bin/env python3
# case: B205 mended
# case: B205 mended -- kill
"""The primary is stopped for 0.6 s, and both its clocks miss that. It gives out a lock as it goes on, before it has heard from a
backup, whose messages are held for 0.1 s more. Then they show the pause, the cluster's clock steps, and the lock ends that much early.
Should: no key goes more than 250 ms early (P30). Needs gcc, on x86-64.
usage: unseen_pause_ends_keys_early.py ABREAST [quick] [kill] [control]   (exit 1: the bug shows)
With `quick` no message is held, and with `kill` the primary dies after its answer. With `control` the time of day counts the pause."""

import links, struct
from links import *

TTL, PAUSE = 3, 0.6
PAUSABLE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *hidden;
static int read_clock(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (ME == 0 && (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME)) {
        long nanos = time->tv_sec * 1000000000L + time->tv_nsec - hidden[clock == CLOCK_REALTIME];
        time->tv_sec = nanos / 1000000000L, time->tv_nsec = nanos % 1000000000L;
    }
    return result;
}
/* The node calls the kernel's vDSO without libc, so this process's copy of that is made to jump here. */
__attribute__((constructor)) static void start(void) {
    hidden = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("HIDDEN"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = read_clock;
    unsigned char *code = entry, jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    if (code[0] == 0xe9) code += 5 + *(int *)(code + 1);
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, sizeof jump, (off_t)code) != sizeof jump) abort();
}
"""


def main():
    hidden = tempfile.NamedTemporaryFile(buffering=0)
    hidden.write(bytes(16))
    os.environ["HIDDEN"], links.SHIM = hidden.name, PAUSABLE + SHIM[SHIM.index("int connect") :]
    cl = Linked(sys.argv[1])
    cl.lead(0)
    time.sleep(1)
    client = cl.conn(0)
    assert client("SET", "other", 1, "PX", 1000) == "OK"
    delays.update({(1, 0): 1000, (2, 0): 1000} if "quick" not in sys.argv else {})
    cl.p[0].send_signal(signal.SIGSTOP)
    os.waitpid(cl.p[0].pid, os.WUNTRACED)
    time.sleep(PAUSE)
    os.pwrite(hidden.fileno(), struct.pack("qq", int(PAUSE * 1e9), int(PAUSE * 1e9) * ("control" not in sys.argv)), 0)
    sent = time.monotonic()
    client.s.sendall(enc(["SET", "lock", "first", "NX", "PX", TTL * 1000]))
    cl.p[0].send_signal(signal.SIGCONT)
    time.sleep(0.1)
    delays.clear()
    if (reply := client.read()) != "OK":
        print("the lock was not given:", reply)
        return 0
    if "kill" in sys.argv:
        cl.kill(0)
    at, i, _ = second_holder(cl, range(3))
    print(f"a lock of {TTL} s had a second holder after {at - sent:.2f} s, on n{i}")
    return int(at - sent < TTL - 0.25)


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
