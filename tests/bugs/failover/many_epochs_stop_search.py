#!/usr/bin/env python3
# case: B248 mended
"""What B239 left. Both logs have a flipped bit, each in another record, and after those come 25,000 epochs (staged as for B239).
A search lists the epochs in one message, and its connection still takes only 256 KiB, so every search fails.
Should: the log is put together, and the last write is served. With 1200 epochs it is.
usage: many_epochs_stop_search.py ABREAST [EPOCHS]   (exit 1: the bug shows; 2: the scene could not be set)"""

import glob

from cluster import *
from many_epochs_stop_elections import add_epochs, run
from waits import UNHEARD, resumes


def main():
    cl = Cluster(sys.argv[1], 23360, n=2, memory="256MiB")
    assert cl.conn(cl.ready())("SET", "k", "v") == "OK"
    marks = [os.urandom(1000) for _ in range(2)]
    for value in *marks, "later":
        assert cl.conn(cl.primary())("SET", "k", value) == "OK"
    # A member that is away, so that the log is kept.
    assert not isinstance(cl.conn(0)("ABREAST", "MEMBER-ADD", "n3", f"127.0.0.1:{cl.base + 13}"), Err)
    time.sleep(0.5)
    for i in range(2):
        cl.kill(i)
    version = max(int(name) for name in os.listdir(f"{cl.dir}/coord") if name.isdigit())
    value = json.load(open(f"{cl.dir}/coord/{version}"))
    config = value.get("config", value)
    last = int(sys.argv[2]) if sys.argv[2:] else 25000
    ids = {epoch: random.getrandbits(63) | epoch % 2 << 63 for epoch in range(config["epoch"] + 1, last + 1)}
    [end] = {add_epochs(f"{cl.dir}/n{i}", ids) for i in range(2)}
    floors = [{"epoch": last - back, "position": end - back} for back in range(64, -1, -1)]
    config.update(epoch=last, leader=None, floor=floors[-1], earlier_floors=floors[:-1])
    config["epoch_ids"] = {epoch: ids[epoch] for epoch in range(last - 1087, last + 1)}
    json.dump(value, open(f"{cl.dir}/coord/{version}", "w"))
    for i, mark in enumerate(marks):
        [path] = [path for path in glob.glob(f"{cl.dir}/n{i}/log/*.log") if mark in open(path, "rb").read()]
        with open(path, "r+b") as log:
            os.pwrite(log.fileno(), bytes([mark[0] ^ 1]), log.read().index(mark))
        cl.start(i)
    # The nodes ask about n3 only once their logs are whole.
    primary = cl.primary(5) if resumes(cl, 0, UNHEARD, 20) else None
    if primary is None:
        print("no primary for 20 s", cl.cli("status", 0)[1], cl.log(0), cl.cli("accept-loss", 0, "--yes")[1], sep="\n")
    value = cl.conn(cl.primary())("GET", "k")
    print("served:", value and value[:20])
    return int(primary is None or value != b"later")


run(main)
