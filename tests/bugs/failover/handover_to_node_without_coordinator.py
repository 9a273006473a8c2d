#!/usr/bin/env python3
# case: B244 mended -- full
# case: B244 mended -- switchover
"""One backup has not reached the coordinator for seconds, and says so in its reports. A handover goes to it all the same.
It cannot take office, so there is no primary until it gives up, 2 s later.
- switchover, SIGTERM: writes stop for 2.2 s, not 0.2 s, and the switchover fails.
- full: the primary's disk is nearly full. It is elected again after each such handover, and picks the same node again,
  so writes are refused for as long as that node is cut off, though two other backups have room and the coordinator.
Should: the role goes to a backup that can take it (P44, P45, P66; "the primary's, while two backups have room on other
disks: it hands over"). `full` needs root, for unshare -m.
usage: handover_to_node_without_coordinator.py ABREAST [full|switchover|SIGTERM] [control]   (exit 1: the bug shows)"""

from rewind import *

HOW = sys.argv[2] if len(sys.argv) > 2 else "full"
# The node that wins a tie among successors.
CUT = 1


class OwnWay(Cluster):
    def start(s, i):
        url = s.url
        if i == CUT:
            os.symlink(f"{s.dir}/coord", f"{s.dir}/way")
            s.url = f"file://{s.dir}/way"
        if i == 0 and HOW == "full":
            os.mkdir(f"{s.dir}/n0")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", f"{s.dir}/n0"], check=True)
        super().start(i)
        s.url = url

    def close(s):
        for i in s.p:
            s.kill(i)
        subprocess.run(["umount", f"{s.dir}/n0"], capture_output=True)
        super().close()

    def epoch(s):
        newest = max((name for name in os.listdir(f"{s.dir}/coord") if name.isdigit()), key=int)
        return json.load(open(f"{s.dir}/coord/{newest}"))["config"]["epoch"]


def writer(cl, wait):
    end = time.time() + wait
    while time.time() < end:
        for i in range(cl.n):
            try:
                if cl.conn(i, 1)("SET", "k", 1) == "OK":
                    return i
            except OSError:
                pass
        time.sleep(0.1)


def shows():
    cl = OwnWay(sys.argv[1], 23960, n=4)
    assert cl.ready() == 0
    wait_for_sync_set(cl, 0, 1, 2, 3)
    if "control" not in sys.argv:
        os.remove(f"{cl.dir}/way")
    time.sleep(3)
    began = time.time()
    if HOW == "SIGTERM":
        cl.p[0].terminate()
        cl.p[0].wait(30)
    elif HOW == "switchover":
        print(cl.cli("switchover", 0))
    else:
        with open(f"{cl.dir}/n0/.filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, 600 << 20)
        time.sleep(1)
    primary = writer(cl, int(os.environ.get("WAIT", 20)))
    gap = time.time() - began
    print(f"after {gap:.1f} s and in epoch {cl.epoch()},", "no node takes writes" if primary is None else f"n{primary} takes writes")
    if primary is None:
        print(cl.log(0, 6) + cl.cli("status", 2)[1])
    assert HOW != "full" or primary != 0, "the primary's disk had room"
    # The successor raises the epoch, so a handover to the node that is cut off would leave that as it was.
    if primary is None or HOW == "switchover" and primary == 0:
        return True
    return cl.epoch() > 2 and HOW != "full" and gap > 1.5


if HOW == "full" and "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
judge(shows)
