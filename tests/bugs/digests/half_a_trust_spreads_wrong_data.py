#!/usr/bin/env python3
"""The primary n0 holds a wrong value at rest. n2 is down, so `verify` finds a tie, and the right backup n1 stops serving. The operator
runs `trust n1`. It puts the absent n2 in doubt, and then fails, since n0 crashes before it is told. n0 restarts and leads again.
n2 comes back. Being in doubt it has no vote, and is compared only with the nodes that serve: with n0. So its right data is replaced by
a copy of n0's, and it serves the wrong value. Had nobody run `trust`, n1 and n2 would have outvoted n0.
Should: "if `trust` fails halfway, wrong data does not spread" (operations.md, Digests differ).
With `control` nobody runs `trust`. Needs the right to write /proc/PID/mem.
usage: half_a_trust_spreads_wrong_data.py ABREAST [control]   (exit 1: the bug shows)"""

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
    cl = Cluster(sys.argv[1], 27320, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.conn(0)("GET", "balance") == WRONG
    cl.kill(2)
    wait_for_sync_set(cl, 0, 1)
    print(cl.cli("verify", 0)[1])
    end = time.time() + 30
    while not isinstance(cl.conn(1)("GET", "balance"), Err):
        assert time.time() < end

    # n0 hangs for a moment before it dies, which only makes the moment easy to hit.
    cl.p[0].send_signal(signal.SIGSTOP)
    crash = threading.Timer(1, cl.kill, [0])
    crash.start()
    if "control" not in sys.argv:
        print("trust:", outcome := cl.cli("trust", 1, "n1"))
        assert outcome[0] != 0
    crash.join()
    cl.start(0)
    cl.primary(5)
    cl.start(2)
    if "control" in sys.argv:
        time.sleep(2)
        cl.cli("verify", 0)
    value, end = None, time.time() + 10
    while value != WRONG and time.time() < end:
        with contextlib.suppress(OSError):
            value = cl.conn(2)("GET", "balance")
        time.sleep(0.05)
    print(cl.cli("status", 1)[1])
    print("n0, n1 and n2 answer", [cl.conn(i)("GET", "balance") for i in range(3)])
    return value == WRONG


judge(shows)
