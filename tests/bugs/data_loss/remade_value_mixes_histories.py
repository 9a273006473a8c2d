#!/usr/bin/env python3
# case: B107 mended -- mixed
# case: B107 mended -- mixed recover
# case: B107 mended -- crash
# case: B107 mended -- crash recover
# case: B107 mended -- lost
# case: B107 mended -- lost recover
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""etcd is restored from a snapshot and one disk is lost, and the two nodes of the old sync set elect a primary (B85). The operator
notices, and follows "etcd has lost its data" to the letter: stop every node, delete the value, make it anew, start every node.
The new value has no epoch ids, so logs are compared by epoch and position alone, and both histories have an epoch 2.
  mixed   Clients wrote on the old value, and its nodes had a second election. The nodes of the true history keep their own
          records of epoch 2, and replay the other's tail on top. At one position, nodes then give different answers.
  crash   The same with no second election. A node aborts on the first batch that it is sent.
  lost    No client wrote on the old value, but its nodes had a second election. Their log wins, and all saved writes since the
          snapshot are cut, with no trouble in `status`.
  control The two nodes were never started on the old value.
Should: "the cluster waits for them all, as after a power cut, and loses nothing", or it stops and says that there are two histories.
usage: remade_value_mixes_histories.py ABREAST mixed|crash|lost|control   (exit 1: the bug shows)"""

from rewind import *


def write(cl, tag, count):
    connection = cl.conn(cl.primary())
    for n in range(count):
        assert connection("SET", f"{tag}{n}", n) == "OK"


def look(cl, i):
    """The node's position, and how many keys of each history it shows there."""
    try:
        reply = cl.conn(i)("AT", 0, 0, "KEYS", "*")
    except OSError:
        return None
    if not isinstance(reply, Err):
        return reply[0], tuple(sum(key.startswith(tag) for key in reply[1]) for tag in (b"true", b"other"))


def shows():
    mode = sys.argv[2]
    cl = Cluster(sys.argv[1], 27200, n=4)
    assert cl.ready() == 0
    stop(cl, 2, 3)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(1.5)
    stop(cl, 1)
    copy(cl, "coord", "snapshot")
    start(cl, 2, 3)
    wait_for_sync_set(cl, 0, 2, 3)
    assert cl.cli("switchover", cl.ready())[0] == 0
    write(cl, "true", 100)
    time.sleep(2)
    stop(cl, 0, 2, 3)
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "snapshot", "coord")
    if mode != "control":
        serve_old_value(cl)
        write(cl, "other", {"mixed": 50, "crash": 300, "lost": 0}[mode])
        if mode != "crash":
            assert cl.cli("switchover", cl.ready())[0] == 0
        stop(cl, 0, 1)
    else:
        copy(cl, "n1/node.json", "node.json")
        os.mkdir(f"{cl.dir}/n0")
        os.rename(f"{cl.dir}/node.json", f"{cl.dir}/n0/node.json")
    remake_value(cl)
    if mode == "control":
        shutil.rmtree(f"{cl.dir}/n0")
    start(cl, 0, 1, 2, 3)
    seen, end = {}, time.time() + 8
    while time.time() < end:
        for i in range(4):
            if shown := look(cl, i):
                seen.setdefault(shown, set()).add(f"n{i}")
        time.sleep(0.01)
    for (position, (true, other)), nodes in sorted(seen.items()):
        print(f"at position {position}, {sorted(nodes)} show {true} of the 100 saved keys, and {other} of the other history")
    print(cl.cli("status", 1)[1])
    aborted = [f"n{i}" for i in range(4) if cl.p[i].poll() == -signal.SIGABRT]
    print("aborted:", aborted)
    return aborted != [] or any(keys != (100, 0) for _, keys in seen)


judge(shows)
