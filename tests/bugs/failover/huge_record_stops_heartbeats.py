#!/usr/bin/env python3
# case: B93 mended
"""The primary copies each record into its batch under the lock that its heartbeats need. On a machine that is short of CPU, a record
of 60 MB takes so long that the lease lapses, and other clients get `-MASTERDOWN` or `-NOREPLICAS` although every node is well.
Here each copy of over 32 MiB takes 0.7 s.
Should: a small read on another connection is answered throughout, and no write gets `-NOREPLICAS`. Needs gcc, for a small LD_PRELOAD.
usage: huge_record_stops_heartbeats.py ABREAST   (exit 1: the bug shows)"""

from cluster import *
from shim import built

SHIM = r"""
#include <string.h>
#include <unistd.h>
void *memcpy(void *to, const void *from, size_t size) {
    if (size > 32 << 20) struck(), usleep(700000);
    return memmove(to, from, size);
}
"""


class Starved(Cluster):
    def start(s, i):
        os.environ["LD_PRELOAD"] = built(SHIM)
        super().start(i)
        del os.environ["LD_PRELOAD"]


def main():
    cl = Starved(sys.argv[1], 23280, n=2, memory="384MiB", oom_mib=2500)
    p, refusals = cl.ready(), set()
    writer = threading.Thread(target=lambda: cl.conn(p, 60)("SET", "video", b"v" * 60_000_000))
    reader = cl.conn(p, 60)

    def note(reply, code=""):
        if isinstance(reply, Err) and code in str(reply):
            refusals.add(reply)

    def read():
        while writer.is_alive():
            note(reader("GET", "caption"))
            time.sleep(0.01)

    writer.start()
    others = [threading.Thread(target=read)]
    others[0].start()
    # A read waits out a short lapse, and a write does not. Each has a connection, since it may wait for the large one's commit.
    while writer.is_alive():
        others.append(threading.Thread(target=lambda: note(cl.conn(p, 60)("DEL", "nothing"), "NOREPLICAS")))
        others[-1].start()
        time.sleep(0.05)
    for other in others:
        other.join()
    print("the others were told:", refusals or "nothing amiss")
    return int(bool(refusals))


try:
    code = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
