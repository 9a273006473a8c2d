#!/usr/bin/env python3
# case: B32 mended -- backup
# case: B32 mended -- primary
# case: B32 mended -- all
# case: B91 mended -- restarts
"""One node's name lookups start to fail, which nothing notices, since its connections stay up. Others can still call it.
  backup:   it is a backup, and alone has the newest writes when the primary dies. Only the sender opens a stream of the log,
            so no node can be elected, and the cluster waits for ever.
  primary:  it is the primary, and two backups pause for two seconds. It cannot open their streams again, keeps its role
            since the third works, and those two refuse reads for ever.
  restarts: it is the primary, and the backups are restarted one by one. They never hear from it again, since each node
            sends its reports on a connection of its own making. After the last, the cluster waits for it for ever.
  all:      as `primary`, but every node's lookups fail. The primary must stay, since no successor could open a stream.
Should: writes and reads resume within seconds, and nothing is lost. Needs gcc, for a small LD_PRELOAD.
usage: only_copy_cannot_call.py ABREAST [backup|primary|restarts|all]   (exit 1: the bug shows; 2: the scene could not be set)"""

from cluster import *
from shim import built

MODE = sys.argv[2] if len(sys.argv) > 2 else "backup"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>
int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    return access(getenv("NO_LOOKUPS"), F_OK) == 0 ? (struck(), EAI_AGAIN) : real("127.0.0.1", port, hints, found);
}
"""


class Named(Cluster):
    """The members' addresses are host names."""

    def start(s, i):
        if i == 0:
            s.url = f"file://{s.dir}/by-name"
            members = ",".join(f"n{k}=localhost:{s.base + 10 + k}" for k in range(s.n))
            subprocess.run([s.bin, "init", "--coordinator", s.url, "--members", members], check=True, capture_output=True)
        os.environ.update(LD_PRELOAD=built(SHIM), NO_LOOKUPS=f"{s.dir}/no-lookups-{i}")
        super().start(i)
        del os.environ["LD_PRELOAD"]


def serves(cl, i, value, wait):
    end = time.time() + wait
    while time.time() < end:
        try:
            if cl.conn(i, 1)("GET", "k") == value:
                return True
        except OSError:
            pass
        time.sleep(0.1)
    return False


def main():
    cl = Named(sys.argv[1], 24660, n=4)
    assert cl.ready() == 0
    for i in {"backup": [1], "all": range(4)}.get(MODE, [0]):
        open(f"{cl.dir}/no-lookups-{i}", "w").close()
    if MODE == "restarts":
        assert cl.conn(0)("SET", "k", "new") == "OK"
        for i in 1, 2, 3:
            cl.kill(i)
            cl.start(i)
            serves(cl, i, b"new", 10)
    else:
        for i in 2, 3:
            cl.p[i].send_signal(signal.SIGSTOP)
        # More than their sockets hold.
        c = cl.conn(0)
        assert c("SET", "filler", os.urandom(16 << 20)) == "OK" and c("SET", "k", "new") == "OK"
        cl.kill(0) if MODE == "backup" else time.sleep(2.2)
        for i in 2, 3:
            cl.p[i].send_signal(signal.SIGCONT)
    began = time.time()
    if MODE == "all":
        time.sleep(12)
        is_right = cl.primary(10) == 0
    else:
        is_right = cl.primary(30) is not None and all(serves(cl, i, b"new", 30) for i in (2, 3))
    print(f"after {time.time() - began:.1f} s:\n{cl.cli('status', 2)[1]}")
    return 0 if is_right else 1


try:
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
