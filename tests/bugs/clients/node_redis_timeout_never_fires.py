#!/usr/bin/env python3
# case: B201 mended
"""node-redis's `socketTimeout` counts from the last byte sent or received. So while an application goes on sending, a write to a silent primary
neither gets an answer nor fails, though docs/use/clients.md says that it fails after 5 s.
Should: it fails within about 5 s.
usage: SCRIPT ABREAST [control] [earlier]   (exit 1: the bug shows). The primary and one backup freeze, so there is no failover. With `control` nothing else is sent.
With `earlier` the client has no `commandOptions`."""

from rewind import *
from paths import ROOT

CLIENT = """
const [mode, ...ports] = process.argv.slice(1), sentinelRootNodes = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, maxCommandRediscovers: 0, scanInterval: 8000,
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 },
  ...(mode.includes("earlier") ? {} : { commandOptions: { timeout: 5000, rejectInFlight: true } }) }).on("error", () => {});
(async () => {
  await primary.connect(), console.log("connected");
  await new Promise((go) => process.stdin.once("data", go));
  if (!mode.includes("control")) setInterval(() => primary.incr("other").catch(() => {}), 200);
  setTimeout(() => console.log("nothing"), 25000);
  console.log(await primary.incr("views").catch((error) => error.message));
})();
"""


def shows():
    cl = Cluster(sys.argv[1], 7400, n=4)
    order = [(cl.ready() + i) % 4 for i in (1, 2, 3, 0)]
    node = subprocess.Popen(["node", "-e", CLIENT, "+" + "+".join(sys.argv[2:]), *(str(7400 + i) for i in order)], stdin=-1, stdout=-1, text=True)
    atexit.register(node.kill)
    assert node.stdout.readline().strip() == "connected"
    [cl.p[i].send_signal(signal.SIGSTOP) for i in order[2:]]
    print(file=node.stdin, flush=True)
    began, answer = time.time(), node.stdout.readline().strip()
    print(f"after {time.time() - began:.1f} s: {answer}")
    return answer == "nothing"


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
