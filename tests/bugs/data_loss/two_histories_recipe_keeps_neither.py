#!/usr/bin/env python3
# case: B171 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""The coordinator and two disks go back, and n2 and n3 serve history B on the old state. n0 and n1, which have history A, then halt.
The operator wants A, and follows the recipe in docs/operate/runbooks.md, which this script reads. If the recipe does not have the value
recovered, accepting the loss goes on from the emptied folders, with no data at all. Should: history A is served.
usage: two_histories_recipe_keeps_neither.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

from rewind import *
from paths import ROOT

GUIDE = open(f"{ROOT}/docs/operate/runbooks.md").read()
RECIPE = GUIDE.partition("To keep the history of **the nodes that `status` names**")[2].partition("Start all nodes")[0]


def shows():
    cl = Cluster(sys.argv[1], 27000, n=4)
    cl.ready()
    save(cl, "base")
    assert cl.cli("switchover", 0, "--to", "n2")[0] == 0
    stop(cl, 0, 1), wait_for_sync_set(cl, 2, 3), stop(cl, 2, 3)
    for name in "coord", "n2", "n3":
        copy(cl, name, f"old-{name}")
    start(cl, 0, 1, 2, 3), cl.ready(), wait_for_sync_set(cl, 0, 1, 2, 3)
    assert cl.cli("switchover", 0, "--to", "n0")[0] == 0
    stop(cl, 2, 3), wait_for_sync_set(cl, 0, 1)
    save(cl, "A"), time.sleep(2.5), stop(cl, 0, 1)
    for name in "coord", "n2", "n3":
        copy(cl, f"old-{name}", name)
    serve_old_value(cl, (2, 3)), save(cl, "B"), start(cl, 0, 1)
    cl.p[0].wait(30), cl.p[1].wait(30), stop(cl, 2, 3)
    shutil.rmtree(f"{cl.dir}/n2"), shutil.rmtree(f"{cl.dir}/n3")
    if "abreast recover" in RECIPE:
        recover(cl)
    start(cl, 0, 1, 2, 3), time.sleep(4)
    print(cl.cli("accept-loss", 2, "--yes")[1].splitlines()[-1])
    start(cl, *[i for i in range(4) if not cl.alive(i)])
    assert (primary := cl.ready()) is not None
    value = served(cl)
    print("served:", value, "keys:", cl.conn(primary)("DBSIZE"), "n0 kept:", os.path.exists(f"{cl.dir}/n0/kept") and os.listdir(f"{cl.dir}/n0/kept"))
    return value != b"A"


judge(shows)
