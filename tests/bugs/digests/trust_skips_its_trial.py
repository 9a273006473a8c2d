#!/usr/bin/env python3
# case: B211 mended -- apart
# case: B211 mended -- twice
"""A cluster of three, all up, in which no data differs. n2 has been rebuilt, so it has matched nobody yet. It is trusted, and cannot take over.
`apart`: n2 alone cannot reach the coordinator, and n0 is asked. `twice`: the coordinator is full, and `trust` is run more than once at a time (16 times, as it is a race).
The right primary is passed over and stops, and no node serves until the coordinator is mended.
Should: `trust` is refused, and a primary serves. With `control`, n2 is asked (apart), or `trust` is run once (twice). Needs root, for unshare -m.
usage: THIS ABREAST apart | twice [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

from rewind import *

BASE, MODE = 23400, sys.argv[2]


class OwnWays(Cluster):
    def start(s, i):
        os.symlink(f"{s.dir}/coord", f"{s.dir}/way{i}")
        s.url = f"file://{s.dir}/way{i}"
        super().start(i)


def until(holds):
    end = time.time() + 30
    while not holds():
        assert time.time() < end
        time.sleep(0.1)


def shows():
    cl = OwnWays(sys.argv[1], BASE, extra=["--scrub-slice", "1KiB"])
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
    coord, is_control = f"{cl.dir}/coord", "control" in sys.argv
    if MODE == "apart":
        os.unlink(f"{cl.dir}/way2")
        time.sleep(3)
        asked = [2 if is_control else 0]
    else:
        subprocess.run(["mount", "--bind", "-o", "ro", coord, coord], check=True)
        atexit.register(subprocess.run, ["umount", "-l", coord], capture_output=True)
        asked = [2] if is_control else [2] * 16
    # Separate programs would not start closely enough together.
    operators = [cl.conn(at, 60) for at in asked]
    for operator in operators:
        operator.s.sendall(enc(["ABREAST", "TRUST", "n2"]))
    outcomes = [operator.read() for operator in operators]
    print("trust:", *outcomes, sep="\n")
    time.sleep(2)
    value = served(cl, 10)
    print(value, cl.cli("status", 0)[1], sep="\n")
    assert value == b"1" or not all(isinstance(outcome, Err) for outcome in outcomes)
    return value is None


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
judge(shows)
