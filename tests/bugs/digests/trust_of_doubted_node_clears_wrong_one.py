#!/usr/bin/env python3
"""n2 is down during a `trust`, and so is put in doubt. Later `verify` stops n0, which has a wrong value at rest, and the primary n1 dies for good.
n2 comes back, and cannot be compared, since there is no primary. The operator knows that n0 is wrong, and trusts n2. Both are suspect, n2 only
for its doubt, and they have no digest in common. So `trust` takes n0 to be on n2's side and clears it. n0 has the newer log, leads, and serves its wrong value.
Should: "`trust b`: b's data is right: rebuild every node that differs from it".
With `control` n2 is down as long, but is not in doubt. Needs the right to write /proc/PID/mem.
usage: trust_of_doubted_node_clears_wrong_one.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *

RIGHT, WRONG = b"1000000007654321", b"9000000007654321"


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
    cl = Cluster(sys.argv[1], 27420, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.conn(0)("GET", "balance") == WRONG
    assert cl.cli("switchover", 0, "--to", "n1")[0] == 0
    cl.kill(2)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(2)
    if "control" not in sys.argv:
        assert cl.cli("trust", 1, "n1")[0] == 0
    assert cl.cli("verify", 1)[0] != 0
    time.sleep(1)
    cl.kill(1)
    cl.start(2)
    time.sleep(3)
    print(cl.cli("status", 2)[1])
    print("trust:", cl.cli("trust", 2, "n2"))
    seen, end = set(), time.time() + 30
    while time.time() < end and not seen >= {(0, RIGHT), (2, RIGHT)} and (0, WRONG) not in seen:
        for i in (0, 2):
            with contextlib.suppress(OSError):
                seen |= {(i, value) for value in {cl.conn(i)("GET", "balance")} & {RIGHT, WRONG}}
        time.sleep(0.01)
    print(cl.cli("status", 2)[1])
    print("served:", seen)
    assert seen
    return (0, WRONG) in seen


judge(shows)
