#!/usr/bin/env python3
# case: B102 mended
# case: B102 mended -- emptied
"""Of three nodes, one has lost its store, and has kept its log. Its copy waits for room, and it saves no log meanwhile.
So when the other backup fails, the two that run take no writes, though the disk of each has room for them.
`emptied`: it has lost its log as well, and the others have trimmed theirs.
Should: writes go on, as they do while a node whose store is wrong waits for its copy. Needs root, for unshare -m.
usage: node_without_store_saves_no_writes.py ABREAST [emptied]   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from cluster import *

DATA_MIB, WATCH = 400, 15


class Tight(Cluster):
    def start(s, i):
        if i == 1 and not os.path.exists(folder := f"{s.dir}/n1"):
            os.mkdir(folder)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", folder], check=True)
        super().start(i)

    def close(s):
        for i in s.p:
            s.kill(i)
        subprocess.run(["umount", f"{s.dir}/n1"], capture_output=True)
        super().close()


def main():
    cl = Tight(sys.argv[1], 27980, n=3)
    assert cl.ready() == 0
    c = cl.conn(0)
    for n in range(DATA_MIB * 4):
        assert c("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    time.sleep(3)
    cl.kill(1)
    shutil.rmtree(layout.store(f"{cl.dir}/n1"))
    if "emptied" in sys.argv:
        shutil.rmtree(layout.log(f"{cl.dir}/n1"))
    size = (shutil.disk_usage(f"{cl.dir}/n1").used >> 20) + 300
    subprocess.run(["mount", "-o", f"remount,size={size}m", f"{cl.dir}/n1"], check=True)
    cl.start(1)
    end = time.time() + 20
    while "has no room" not in cl.cli("status", 0)[1]:
        assert time.time() < end, "the copy does not wait"
        time.sleep(0.5)
    cl.kill(2)
    time.sleep(2)
    tries, end = [], time.time() + WATCH
    while time.time() < end:
        # A disk that is nearly full still takes deletions.
        tries.append(cl.conn(0)("DEL", f"picture:{len(tries)}") == 1)
        time.sleep(0.1)
    print(f"{cl.cli('status', 0)[1]}\nin {WATCH} s, {sum(tries)} of {len(tries)} deletions were taken")
    return 1 if sum(tries) < len(tries) / 2 else 0


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
