#!/usr/bin/env python3
# case: B149 mended
"""What B149 left. The primary is killed, and syncs are slow, so its successor takes a while to be promoted. The Sentinels name it meanwhile,
by a bare address. A client that connects there gets a backup's reads, which may miss acknowledged writes.
Should: the node that a Sentinel names as the master answers that client's reads only as the primary. It needs cc.
usage: named_leader_serves_masters_readers.py ABREAST   (exit 1: the bug shows)"""

import contextlib, json, tempfile

from rewind import *
from shim import built

SLOW = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (access(getenv("SLOW_SYNCS"), F_OK) == 0) struck(), usleep(900000);
    return syscall(SYS_fdatasync, fd);
}
"""


def is_elected_and_not_serving(cl):
    status = json.loads(cl.conn(1)("ABREAST", "STATUS"))
    return status["leader"] in ("n1", "n2") and status["primary"] is None


def shows():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ.update(LD_PRELOAD=built(SLOW), SLOW_SYNCS=f"{scratch}/slow")
        cl = Cluster(sys.argv[1], 27560)
        assert cl.ready() == 0
        wait_for_sync_set(cl, 0, 1, 2)
        save(cl, "new")
        open(f"{scratch}/slow", "w").close()
        cl.kill(0)
        end, early = time.time() + 30, 0
        while time.time() < end:
            with contextlib.suppress(OSError):
                was_elected = is_elected_and_not_serving(cl)
                address = cl.conn(1)("SENTINEL", "get-master-addr-by-name", "abreast")
                early += was_elected and is_elected_and_not_serving(cl)
                value, role = Conn(int(address[1])).pipe([("GET", "balance"), ("ROLE",)]) if address else (Err(), [None])
                if not isinstance(value, Err):
                    print(f"asked {early} times between its election and its promotion, and served {value} as a {role[0]}")
                    assert early, "the promotion was too quick"
                    return role[0] != b"master"
            time.sleep(0.01)
        raise TimeoutError("no primary")


judge(shows)
