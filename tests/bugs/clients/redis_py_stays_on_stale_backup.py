#!/usr/bin/env python3
# case: B127 mended
"""redis-py's `slave_for` never leaves a backup that has gone stale.

n0, a backup, is cut off from the other nodes but not from its client. Two backups are well, and the Sentinels that hear them flag n0 `s_down`.
But redis-py asks again only when it reconnects, and n0 answers MASTERDOWN and keeps the connection, for as long as the cut lasts.

Should: with the settings of docs/use/clients.md it moves on.
usage: redis_py_stays_on_stale_backup.py PROGRAM [earlier]     earlier: the settings that the page gave before. Needs redis-py.
"""

import re, shutil, socket, subprocess, sys, threading, time
from cluster import Cluster
from proxy import until
from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.exceptions import MasterDownError
from redis.retry import Retry

BASE, PROXY, split = 7400, 7420, threading.Event()


def join_up(near, called):
    try:
        hello = b""
        while not (names := re.search(rb"\x02n(\d)\x02n\d", hello)):
            if not (data := near.recv(1 << 16)):
                return near.close()
            hello += data
        crosses = 0 in (int(names[1]), called)
        if crosses and split.is_set():
            return near.close()
        far = socket.create_connection(("127.0.0.1", BASE + 10 + called))
        far.sendall(hello)
    except OSError:
        return near.close()
    for pair in ((near, far), (far, near)):
        pair[0].setsockopt(6, socket.TCP_NODELAY, 1)
        threading.Thread(target=until(lambda: crosses and split.is_set()), args=pair, daemon=True).start()


def proxy(listener, called):
    while True:
        threading.Thread(target=join_up, args=(listener.accept()[0], called), daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        if not s.p:
            shutil.rmtree(f"{s.dir}/coord")
            members = ",".join(f"n{i}=127.0.0.1:{PROXY + i}" for i in range(s.n))
            subprocess.run([s.bin, "init", "--coordinator", s.url, "--members", members], check=True, capture_output=True)
        super().start(i)


for i in range(4):
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY + i)), i), daemon=True).start()
cluster = Proxied(sys.argv[1], BASE, n=4)
if cluster.ready() != 0:
    sys.exit(2)
if cluster.cli("switchover", 0, "--to", "n1")[0] or cluster.ready() != 1:
    sys.exit(2)
time.sleep(2)
nodes = [("127.0.0.1", BASE + i) for i in range(3)]
sentinel = Sentinel(nodes, sentinel_kwargs={"socket_timeout": 1}, socket_timeout=5, retry=Retry(NoBackoff(), 0),
                    retry_on_error=[] if "earlier" in sys.argv else [MasterDownError])
backup = next((it for it in (sentinel.slave_for("abreast") for _ in range(99)) if it.info("server")["name"] == "n0"), None)
if backup is None:
    sys.exit(2)
backup.get("k")
split.set()
time.sleep(3)
for attempt in range(100):
    try:
        backup.get("k")
        sys.exit(print(f"a read was answered after {attempt} refusals"))
    except RedisError as error:
        why = error
    time.sleep(0.2)
print(f"100 reads in 20 s were all refused: {why}")
sys.exit(1)
