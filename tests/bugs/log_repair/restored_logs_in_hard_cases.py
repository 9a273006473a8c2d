#!/usr/bin/env python3
# case: B87 mended -- given-up
# case: B87 mended -- alone
# case: B87 mended -- trimmed
"""More ways into B87, with two nodes.
given-up: one record is damaged in both logs, and the loss is accepted. Then it can be read again, and both logs get new damage.
alone: one disk is empty, and the other's segment has lost its header.
trimmed: one record is damaged in both logs. An old copy of the second disk has it in its store, and lacks the last writes.
Should: the last write is there, and none that was given up.
usage: restored_logs_in_hard_cases.py ABREAST given-up|alone|trimmed   (exit 1: the bug shows)"""

import glob

from rewind import *

cl, marks = Cluster(sys.argv[1], 27220, n=2), [os.urandom(1000) for _ in range(3)]


def places(i, mark):
    paths = glob.glob(f"{cl.dir}/n{i}/**/*.log", recursive=True)
    return [(path, at) for path in paths if (at := open(path, "rb").read().find(mark[1:64]) - 1) >= 0]


def flip(i, mark):
    assert places(i, mark)
    for path, at in places(i, mark):
        with open(path, "r+b") as log:
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at)[0] ^ 1]), at)


def go_on():
    start(cl, 0, 1)
    end = time.time() + 60
    while cl.primary(4) is None:
        assert time.time() < end
        print(cl.cli("accept-loss", 0, "--yes")[1])


def given_up():
    for n, value in enumerate([marks[0]] + ["given up"] * 20):
        save(cl, value, f"old{n}")
    stop(cl, 0, 1)
    flip(0, marks[0]), flip(1, marks[0])
    go_on()
    for value in marks[1], marks[2], "newer", "new":
        save(cl, value)
    stop(cl, 0, 1)
    flip(0, marks[0]), flip(1, marks[0]), flip(0, marks[1]), flip(1, marks[2])


def alone():
    for value in marks[0], "newer", "new":
        save(cl, value)
    stop(cl, 0, 1)
    shutil.rmtree(f"{cl.dir}/n1")
    with open(places(0, marks[0])[0][0], "r+b") as log:
        log.write(bytes(4096))


def trimmed():
    def snapshot(i, source, target):
        assert cl.cli("verify", cl.primary())[0] == 0
        save(cl, "old")
        freeze(cl, i)
        copy(cl, source, target)
        cl.p[i].send_signal(signal.SIGCONT)

    snapshot(0, "n0/store", "old-store")
    save(cl, marks[0]), save(cl, "old")
    snapshot(1, "n1", "old-disk")
    save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    copy(cl, "old-store", "n0/store"), copy(cl, "old-disk", "n1")
    flip(0, marks[0]), flip(1, marks[0])


def shows():
    cl.ready()
    {"given-up": given_up, "alone": alone, "trimmed": trimmed}[sys.argv[2]]()
    go_on()
    value, returned = served(cl), cl.conn(cl.primary())("EXISTS", *(f"old{n}" for n in range(21)))
    print(f"served: {value[:20]}, and {returned} writes that were given up")
    return (value, returned) != (b"new", 0)


judge(shows)
