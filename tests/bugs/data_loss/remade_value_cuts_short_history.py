#!/usr/bin/env python3
# case: B85 mended -- restored
# case: B85 mended -- restored files
# case: B139 mended
# case: B139 mended -- recover
# case: B139 mended -- damaged
# case: B139 mended -- damaged recover
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""What remained of B107. n2 joins the sync set after etcd's snapshot, and saves writes with the primary n0 for a moment before a power cut.
n0's disk is lost, etcd is restored, and n0 and n1 elect a primary (B85). The operator follows "etcd has lost its data".
n2 has every write on a sound disk, but had not yet noted them as committed, so they are cut with no trouble in `status`.
Should: the cluster loses nothing, or it stops and says that there are two histories, and names a position before those writes.
usage: remade_value_cuts_short_history.py ABREAST [restored [files]|damaged] [control] [recover]   (exit 1: the bug shows)
With `restored` the value is not made anew, and n2 just comes back: it knows no better either (B85).
With `files` the coordinator is put back from a file copy, which is noticed, and not as by a block-level snapshot.
With `damaged` n2's log also has a flipped bit from before the histories part.
With `control` the power cut comes 2 s later."""

import re

import layout
from rewind import *
from waits import confirm_when_asked

if "files" in sys.argv:
    copy = copy_files


def shows():
    cl = Cluster(sys.argv[1], 27260)
    assert cl.ready() == 0
    stop(cl, 2)
    wait_for_sync_set(cl, 0, 1)
    save(cl, mark := os.urandom(1000), "picture")
    time.sleep(1.5)
    stop(cl, 1)
    copy(cl, "coord", "snapshot")
    start(cl, 2)
    wait_for_sync_set(cl, 0, 2)
    assert cl.primary() == 0
    position, reply = cl.conn(0)("AT", 0, 0, "SET", "balance", 100)
    assert reply == "OK"
    time.sleep(2 if "control" in sys.argv else 0)
    stop(cl, 2, 0)
    print("saved at", position, "and n2 has noted", json.load(open(f"{cl.dir}/n2/seen.json"))["seen"]["committed"])
    for path in layout.segments(f"{cl.dir}/n2") if "damaged" in sys.argv else []:
        with open(path, "r+b") as log:
            if (at := log.read().find(mark[:64])) >= 0:
                os.pwrite(log.fileno(), bytes([mark[0] ^ 1]), at)
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "snapshot", "coord")
    if "restored" in sys.argv:
        confirm_when_asked(cl, [1])
        start(cl, 0, 1)
        cl.primary(8)
    else:
        serve_old_value(cl)
        stop(cl, 0, 1)
        remake_value(cl)
        start(cl, 0, 1)
    start(cl, 2)
    time.sleep(4)
    end = time.time() + 30
    while (balance := served(cl, 0.5)) is None:
        if named := re.search(r"(?:hold saved writes|older state) .* after position (\d+)", status := cl.cli("status", 1)[1]):
            print(status)
            return int(named[1]) >= position
        assert time.time() < end
    print("served:", balance)
    return balance != b"100"


judge(shows)
