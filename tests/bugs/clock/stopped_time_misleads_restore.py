# case: B550 mended
"""`restore --until TIME` has writes that were sent seconds after that time, if a script was waiting for `TIME`.

archives.md: a time restores "every write that was acknowledged before that time, and none that was sent after
it". No fault. One client's script reads short-lived keys, and works until `TIME` says that 2 s have passed. Since B489
the log's time stands still for its last run, while other clients' writes go on. A batch's true time is stamped at most
0.5 s past the log's, so those writes are dated too early, by up to the length of the script. Here another client adds
a key every 20 ms, and the archive is restored to 1 s before the script's end.

usage: stopped_time_misleads_restore.py ABREAST [control]   (control: the script's keys live long)
"""

import datetime
import shutil
import signal
import subprocess
import threading
import time

import commands_rig as rig
from cluster import Cluster

WORK = """
local function now() local t = redis.call('TIME') return t[1] * 1000 + math.floor(t[2] / 1000) end
local began = now()
redis.call('SET', 'last', 1)
for i = 1, 4000 do redis.call('EXISTS', 'lease:' .. i) end
while now() < began + 2000 do end
return 1
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    archive = f"{nodes.dir}/archive"
    words = [nodes.bin, "backup", f"127.0.0.1:{nodes.base + primary}", archive, "--follow"]
    follower = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    sent: list[float] = []
    try:
        worker, writer = nodes.conn(primary, 50), nodes.conn(primary)
        worker.pipe([("SET", f"lease:{i}", 1, "PX", 900_000 if rig.IS_CONTROL else 10 * i) for i in range(1, 4001)])
        time.sleep(1)
        replies = []
        work = threading.Thread(target=lambda: replies.append(worker("EVAL", WORK, 0)))
        work.start()
        while work.is_alive():
            sent.append(time.time())
            assert writer("SET", f"photo:{len(sent)}", 1) == "OK"
            time.sleep(0.02)
        assert replies == [1], replies
    finally:
        follower.send_signal(signal.SIGINT)
    assert follower.wait(20) == 0
    until = sent[-1] - 1
    restore(nodes, archive, datetime.datetime.fromtimestamp(until, datetime.UTC).isoformat(timespec="milliseconds"))
    found = nodes.conn(nodes.ready()).pipe([("EXISTS", f"photo:{i + 1}") for i in range(len(sent))])
    assert found[0] == 1, found[0]
    late = [at - until for at, exists in zip(sent, found, strict=True) if exists == 1 and at > until + 0.1]
    return late, f"the restore has {len(late)} writes sent over 0.1 s after its time, by up to {max(late or [0]):.2f} s"


def restore(nodes: Cluster, archive: str, until: str) -> None:
    for i in range(3):
        nodes.kill(i)
        shutil.rmtree(f"{nodes.dir}/n{i}")
    nodes.url += "2"
    members = ",".join(f"n{i}=127.0.0.1:{nodes.base + 10 + i}" for i in range(3))
    words = [nodes.bin, "restore", archive, "--until", until, "--coordinator", nodes.url, "--members", members]
    words += ["--dir", f"{nodes.dir}/n0", "--memory", "256MiB"]
    restored = subprocess.run(words, capture_output=True, text=True, check=False)
    assert restored.returncode == 0, restored.stderr
    for i in range(3):
        nodes.start(i)


rig.run(scene, memory="256MiB")
