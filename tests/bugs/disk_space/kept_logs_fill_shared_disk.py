#!/usr/bin/env python3
# case: B94 mended
"""Four nodes share one disk of 2 GiB, as under `abreast up`, and hold 20 MiB of data. One is away while that is overwritten many
times. Each of the others keeps log for it, up to half of the room that it sees, and each takes the others' kept log for room that
is gone (room.rs, lacks). So the disk counts as nearly full now and then, and writes are refused. In a240445 the member
then never returned: it had no room for its copy, and the others kept their logs for as long as it waited for one.
Should: "the log that is kept for other members does not count, since it is given up": writes go on, and the member returns.
Needs root, for unshare -m.
usage: kept_logs_fill_shared_disk.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from cluster import *

DISK, WRITES, LIMIT = "2g", 1200, 60


class OneDisk(Cluster):
    def start(s, i):
        if not s.p and not os.path.ismount(disk := f"{s.dir}/disk"):
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)
            for n in range(s.n):
                os.mkdir(f"{disk}/n{n}")
                os.symlink(f"{disk}/n{n}", f"{s.dir}/n{n}")
        super().start(i)

    def close(s):
        for i in s.p:
            s.kill(i)
        subprocess.run(["umount", f"{s.dir}/disk"], capture_output=True)
        super().close()


def main():
    cl = OneDisk(sys.argv[1], 27940, n=4, memory="32MiB")
    assert cl.ready() == 0
    cl.kill(3)
    c, value, refused = cl.conn(0), os.urandom(1 << 20), 0
    for n in range(WRITES):
        if isinstance(reply := c("SET", f"k{n % 20}", value), Err):
            assert "nearly full" in reply, reply
            refused += 1
    assert refused or layout.is_trimmed(f"{cl.dir}/n0"), "there was room for all the log that n3 lacks"
    cl.start(3)
    began, is_back = time.time(), False
    while not is_back and time.time() < began + LIMIT:
        time.sleep(1)
        is_back = cl.cli("verify", 0)[0] == 0
    print(cl.cli("status", 0)[1])
    print(f"{refused} of {WRITES} writes were refused; after {time.time() - began:.0f} s, n3", "is back" if is_back else "is still out")
    return 0 if is_back and not refused else 1


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
