#!/usr/bin/env python3
# case: B93 mended -- verify
# case: B93 mended -- switchover
"""As huge_record_stops_heartbeats.py, but something else wants to seal while the record is being copied.
  verify:     `abreast verify`, which needs its point on the right batch.
  switchover: `abreast switchover`, which needs every record in the log.
Should: both succeed, the record is saved, and the old primary answers a small read until the copying has ended.
Nor does a write get `-NOREPLICAS` meanwhile.
Needs gcc, for a small LD_PRELOAD.
usage: huge_record_meets_another_seal.py ABREAST verify|switchover   (exit 1: the bug shows)"""

from cluster import *
from shim import built

SHIM = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
void *memcpy(void *to, const void *from, size_t size) {
    char name[16] = "";
    if (size > 32 << 20 && !prctl(PR_GET_NAME, name) && (strstr(name, "sealer") || strstr(name, "ticker"))
        && close(open(getenv("COPYING"), O_CREAT | O_EXCL, 0600)) == 0)
        struck(), usleep(1500000);
    return memmove(to, from, size);
}
"""


class Starved(Cluster):
    def start(s, i):
        os.environ.update(LD_PRELOAD=built(SHIM), COPYING=f"{s.dir}/copying")
        super().start(i)
        del os.environ["LD_PRELOAD"]


def main():
    cl = Starved(sys.argv[1], 23280, n=3, memory="384MiB", oom_mib=2500)
    p, saved, ordered = cl.ready(), [], []
    writer = threading.Thread(target=lambda: saved.append(cl.conn(p, 60)("SET", "video", b"v" * 60_000_000)))
    operator = threading.Thread(target=lambda: ordered.append(cl.cli(sys.argv[2], p)))
    reader = cl.conn(p, 60)
    writer.start()
    while not os.path.exists(f"{cl.dir}/copying"):
        assert writer.is_alive(), saved
        time.sleep(0.01)
    operator.start()
    refusals, end = set(), time.time() + 1.2

    def write():
        if str(reply := cl.conn(p, 60)("DEL", "nothing")).startswith("NOREPLICAS"):
            refusals.add(reply)

    # A read waits out a short lapse of the lease, and a write does not.
    writes = [threading.Timer(tenths / 10, write) for tenths in range(1, 12)]
    for timer in writes:
        timer.start()
    while time.time() < end:
        refusals |= {reply for reply in [reader("GET", "caption")] if isinstance(reply, Err)}
        time.sleep(0.01)
    for thread in writer, operator, *writes:
        thread.join()
    size = cl.conn(cl.primary())("STRLEN", "video")
    print("the others were told:", refusals or "nothing amiss", "; the writer:", saved, size, "; the operator:", ordered)
    return int(bool(refusals) or saved != ["OK"] or size != 60_000_000 or ordered[0][0] != 0)


try:
    code = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
