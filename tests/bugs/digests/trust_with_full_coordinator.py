#!/usr/bin/env python3
# case: B211 mended -- full
"""A cluster of three, all up, in which no data differs. n2 has been rebuilt, so it has matched nobody yet.
`full`: the coordinator answers reads but takes no changes, as a full etcd does. Nobody has tried one, so nobody knows. n2 is trusted.
The right primary is passed over and stops, nobody can be elected, and no node serves until the coordinator is mended.
Should: `trust` is refused, and a primary serves. Controls: `down` (the coordinator is away), and `verified` (as `full`, with a `verify` first).
Needs root, for unshare -m.
usage: THIS ABREAST full | down | verified   (exit 1: the bug shows; 2: the scene could not be set)"""

from rewind import *

BASE, MODE = 23400, sys.argv[2]


def until(holds):
    end = time.time() + 30
    while not holds():
        assert time.time() < end
        time.sleep(0.1)


def shows():
    cl = Cluster(sys.argv[1], BASE, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(60):
        save(cl, os.urandom(1 << 18), f"picture:{n}")
    assert cl.cli("verify", 0)[0] == 0
    save(cl, "1")
    assert cl.cli("rebuild", 0, "n2")[0] == 0
    until(lambda: os.path.isdir(f"{cl.dir}/n2/kept"))
    cl.ready(), time.sleep(2)
    for name in "n1", "n0":  # A slice of the scrub follows each.
        assert cl.cli("switchover", 0, "--to", name)[0] == 0
        time.sleep(1)
    wait_for_sync_set(cl, 0, 1, 2)
    coord = f"{cl.dir}/coord"
    if MODE == "down":
        os.rename(coord, f"{cl.dir}/off")
    else:
        subprocess.run(["mount", "--bind", "-o", "ro", coord, coord], check=True)
        atexit.register(subprocess.run, ["umount", "-l", coord], capture_output=True)
    time.sleep(3)
    if MODE == "verified":
        assert cl.cli("verify", 0)[0] == 0
    assert served(cl) == b"1"
    print("before:", cl.cli("status", 2)[1])
    print("trust:", cl.cli("trust", 2, "n2"))
    time.sleep(2)
    value = served(cl, 5)
    print(value, [cl.conn(i)("GET", "balance") for i in range(3)], cl.cli("status", 2)[1], sep="\n")
    if value is None and MODE != "down":
        subprocess.run(["umount", "-l", coord], check=True)
        print("once the coordinator is mended:", served(cl))
    return value != b"1"


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
judge(shows)
