#!/usr/bin/env python3
# case: B168 mended -- start
"""node-redis, with the earlier settings of docs/use/clients.md, has no timeout for its handshake with the primary.
If it is told of a primary that has just frozen, it waits for that handshake until the node thaws. Every scan and command waits behind it.
Should: the client writes to the new primary.
usage: node_redis_frozen_handshake.py ABREAST start|running [control] [earlier]   (exit 1: the bug shows)
start: the client connects just after the freeze. running: its connection to the primary breaks (CLIENT KILL) as that freezes.
With `control` it connects after the failover, or its connection does not break."""

from rewind import *
from paths import ROOT

CLIENT = """
const [more, ...ports] = process.argv.slice(1), sentinelRootNodes = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 }, ...JSON.parse(more) });
primary.on("error", () => {});
const sleep = (ms) => new Promise((go) => setTimeout(go, ms));
(async () => {
  // Only so that the library's code is warm on a busy machine.
  const warm = require("redis").createSentinel({ name: "abreast", sentinelRootNodes }).on("error", () => {});
  await warm.connect(), await warm.destroy();
  console.log("loaded");
  await new Promise((go) => process.stdin.once("data", go));
  while (await primary.connect().then(() => false, (error) => (console.log("connect:", error.message), true))) await sleep(100);
  for (;; await sleep(20)) console.log(await primary.set("k", "v").catch((error) => error.message));
})();
"""


def shows():
    cl = Cluster(sys.argv[1], 7400, n=3)
    old, is_control = cl.ready(), "control" in sys.argv
    more = {"nodeClientOptions": {}, "commandOptions": {}} if "earlier" in sys.argv else {}
    ports = [str(7400 + (old + i) % 3) for i in (1, 2, 0)]
    node = subprocess.Popen(["node", "-e", CLIENT, json.dumps(more), *ports], stdin=-1, stdout=-1, text=True)
    atexit.register(node.kill)
    assert node.stdout.readline().strip() == "loaded"
    lines = []
    threading.Thread(target=lambda: [lines.append((time.time(), line.strip())) for line in node.stdout], daemon=True).start()
    go = lambda: print(file=node.stdin, flush=True)
    if sys.argv[2] == "running":
        go()
        for _ in range(400):
            time.sleep(0.05 * (len(lines) < 25))
        assert lines[-1][1] == "OK"
        if not is_control:
            cl.conn(old)("CLIENT", "KILL", "TYPE", "normal")
    cl.p[old].send_signal(signal.SIGSTOP)
    began = time.time()
    if sys.argv[2] == "start" and not is_control:
        go()
    time.sleep(3)
    assert cl.primary() not in (old, None)
    if sys.argv[2] == "start" and is_control:
        go()
    while time.time() < began + 35:
        if wrote := [at for at, line in lines if line == "OK" and at > began + 1]:
            print(f"the client wrote after {wrote[0] - began:.1f} s")
            return False
        time.sleep(0.2)
    print("no write in 35 s, although there is a primary. The client got", {line for at, line in lines if at > began + 3} or "no answer")
    cl.p[old].send_signal(signal.SIGCONT)
    thawed = time.time()
    time.sleep(5)
    print("after the thaw:", [(round(at - thawed, 1), line) for at, line in lines if at > thawed][:2])
    return True


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
