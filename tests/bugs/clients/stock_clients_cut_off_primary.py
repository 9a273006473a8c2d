#!/usr/bin/env python3
# case: B114 mended -- redis-py
# case: B114 mended -- redis
# case: B134 mended -- redis one-way
"""The primary is cut off from the other nodes and from the coordinator, but not from its clients, as when its rack loses its uplink
to the others. A new one is elected within a second or two. Does a stock client, with the settings of docs/use/clients.md, follow?

redis-py: it looks for the master only when it reconnects, or gets READONLY. The cut-off node answers NOREPLICAS (and MASTERDOWN to
  reads) and never closes a connection that had no write in flight, so the client stays there for as long as the cut lasts.
redis (node-redis): it stays with the first Sentinel that answers, which is the old primary. That says `s_down` to SENTINEL MASTER
  for as long as the cut lasts, so the client gets "no valid master node".

usage: stock_clients_cut_off_primary.py PROGRAM redis-py|redis|ioredis6|ioredis5 [control|one-way]
Needs redis-py, or NODE_PATH at target/test-clients/node_modules.
control: for redis-py, the old primary still reaches the coordinator. For the others, it is the last of the client's Sentinels.
one-way: the old primary still hears the others, and what it sends on its own calls is dropped in silence (B134).
"""

import os, re, select, shutil, socket, subprocess, sys, threading, time
from cluster import Cluster
from paths import ROOT

BASE, PROXY, split = 7400, 7420, threading.Event()
IS_ONE_WAY = "one-way" in sys.argv
os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
CLIENT = """
const [library, ...ports] = process.argv.slice(1), nodes = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const primary = library == "redis" ? require("redis").createSentinel({ name: "abreast", sentinelRootNodes: nodes, maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 } })
  : new (require(library))({ name: "abreast", sentinels: nodes, failoverDetector: true, sentinelCommandTimeout: 1000,
      autoResendUnfulfilledCommands: false, commandTimeout: 5000 });
primary.on("error", () => {});
(async () => {
  if (library == "redis") while (await primary.connect().then(() => false, () => true));
  for (;;) {
    console.log(await primary.set("k", "v").catch((error) => error.message));
    await new Promise((go) => setTimeout(go, 100));
  }
})();
"""
PYTHON_CLIENT = """
import sys, time
from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.retry import Retry
nodes = [("127.0.0.1", int(port)) for port in sys.argv[1:]]
sentinel = Sentinel(nodes, sentinel_kwargs={"socket_timeout": 1}, socket_timeout=5, retry=Retry(NoBackoff(), 0))
primary = sentinel.master_for("abreast")
for pause in [0.1] * 5 + [4] + [0.1] * 1000:
    try:
        print(primary.set("k", "v") and "OK", flush=True)
    except RedisError as error:
        print(error, flush=True)
    time.sleep(pause)
"""


def carry(source, sink, crosses):
    try:
        while (data := source.recv(1 << 16)) and not (crosses and split.is_set()):
            sink.sendall(data)
    except OSError:
        pass
    if IS_ONE_WAY and crosses and split.is_set():
        time.sleep(99)
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def join_up(near, called):
    try:
        hello = b""
        while not (names := re.search(rb"\x02n(\d)\x02n\d", hello)):
            if not (data := near.recv(1 << 16)):
                return near.close()
            hello += data
        crosses = int(names[1]) == 0 or called == 0 and not IS_ONE_WAY
        if crosses and split.is_set():
            return near.close()
        far = socket.create_connection(("127.0.0.1", BASE + 10 + called))
        far.sendall(hello)
    except OSError:
        return near.close()
    for pair in ((near, far), (far, near)):
        pair[0].setsockopt(6, socket.TCP_NODELAY, 1)
        threading.Thread(target=carry, args=(*pair, crosses), daemon=True).start()


def proxy(listener, called):
    while True:
        threading.Thread(target=join_up, args=(listener.accept()[0], called), daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        if not s.p:
            shutil.rmtree(f"{s.dir}/coord")
            members = ",".join(f"n{i}=127.0.0.1:{PROXY + i}" for i in range(s.n))
            subprocess.run([s.bin, "init", "--coordinator", s.url, "--members", members], check=True, capture_output=True)
            os.symlink(s.dir, f"{s.dir}/link")
        # n0 reaches the coordinator through a link, which the cut removes.
        s.url = f"file://{s.dir}/{'link/' * (i == 0)}coord"
        super().start(i)


for i in range(4):
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY + i)), i), daemon=True).start()
cluster = Proxied(sys.argv[1], BASE, n=4)
if cluster.ready() != 0:
    sys.exit(2)
ports = [str(BASE + i) for i in ((2, 1, 0) if "control" in sys.argv else (0, 1, 2))]
is_python = sys.argv[2] == "redis-py"
words = [sys.executable, "-c", PYTHON_CLIENT] if is_python else ["node", "-e", CLIENT, sys.argv[2]]
node = subprocess.Popen([*words, *ports], stdout=-1, stderr=subprocess.DEVNULL, text=True)
lines = []
threading.Thread(target=lambda: [lines.append((time.time(), line.strip())) for line in node.stdout], daemon=True).start()
try:
    for _ in range(400):
        if len(lines) < 6:
            time.sleep(0.05)
    if not lines or lines[-1][1] != "OK":
        sys.exit(2)
    split.set()
    if not (is_python and "control" in sys.argv):
        os.unlink(f"{cluster.dir}/link")
    began = time.time()
    time.sleep(2)
    if cluster.primary() in (0, None):
        sys.exit(2)
    while time.time() < began + 30:
        if wrote := [at for at, line in lines if line == "OK" and at > began + 0.3]:
            sys.exit(print(f"the client wrote again after {wrote[0] - began:.1f} s"))
        time.sleep(0.2)
    print("no write in 30 s, although there is a primary. The client got", {line for at, line in lines if at > began + 0.3} or "no answer")
    print(cluster.log(0, 4))
    sys.exit(1)
finally:
    node.kill()
