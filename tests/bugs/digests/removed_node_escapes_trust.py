#!/usr/bin/env python3
"""B22's scene: the primary holds a wrong value at rest, and the operator stops that machine. This time he also removes the member
before he trusts a backup. With every member up and in agreement, `trust` records nothing. When the machine is added again with its old
folder, it serves the wrong value, with no trouble in `status`.
Should: it serves nothing until it has been compared. "It holds too for a member that was removed, and is added again with its old folder."
With `control` the member is removed after `trust`. Needs the right to write /proc/PID/mem.
usage: removed_node_escapes_trust.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *

BASE, RIGHT, WRONG = 27360, b"1000000007654321", b"9000000007654321"


def flip(pid):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in open(f"/proc/{pid}/maps").readlines():
            span, mode = line.split()[:2]
            start, end = (int(it, 16) for it in span.split("-"))
            if mode.startswith("rw") and "/" not in line:
                memory.seek(start)
                data, at = memory.read(min(end - start, 256 << 20)), -1
                while (at := data.find(RIGHT, at + 1)) >= 0:
                    memory.seek(start + at)
                    memory.write(WRONG)


def plant(cl):
    """Leaves n0 leading, with a wrong value at rest that no digest has shown. The value is changed in its memory, and what
    the nodes conclude from the next checkpoint is deleted. A node that has a kept store does not rebuild itself meanwhile."""
    os.makedirs(f"{cl.dir}/n0/kept/store-earlier")
    assert cl.conn(0)("SET", "balance", RIGHT) == "OK"
    time.sleep(0.5)
    flip(cl.p[0].pid)
    assert cl.cli("verify", 0)[0] != 0
    position = max(readable(cl, i) for i in range(3))
    time.sleep(1)
    for i in range(3):
        cl.kill(i)
    shutil.rmtree(f"{cl.dir}/n0/kept")
    for i in range(3):
        if os.path.exists(health := f"{cl.dir}/n{i}/store/health.json"):
            os.remove(health)
        with open(f"{cl.dir}/n{i}/store/digests.json", "w") as digests:
            digests.write(f'{{"overruled": {position}}}')
        cl.start(i)
    assert cl.cli("switchover", cl.ready(), "--to", "n0")[0] == 0
    time.sleep(1)


def readable(cl, i):
    return int(cl.conn(i)("INFO", "replication").split(b"readable_position:")[1].split()[0])


def shows():
    cl = Cluster(sys.argv[1], BASE, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.conn(0)("GET", "balance") == WRONG
    cl.kill(0)
    wait_for_sync_set(cl, 1, 2)
    cl.ready()
    at = f"127.0.0.1:{BASE + 1}"
    orders = [["member", "remove", at, "n0"], ["trust", at, "n1"]]
    if "control" in sys.argv:
        orders.reverse()
    for order in orders + [["member", "add", at, f"n0=127.0.0.1:{BASE + 10}"]]:
        subprocess.run([cl.bin, *order], check=True)
    cl.start(0)
    was_wrong, end = False, time.time() + 5
    while time.time() < end:
        with contextlib.suppress(OSError):
            was_wrong |= cl.conn(0)("GET", "balance") == WRONG
        time.sleep(0.005)
    print(cl.cli("status", 1)[1])
    print("n0, n1 and n2 answer", [cl.conn(i)("GET", "balance") for i in range(3)])
    return was_wrong


judge(shows)
