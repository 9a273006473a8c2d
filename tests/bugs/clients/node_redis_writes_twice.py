#!/usr/bin/env python3
# case: B97 mended
"""node-redis sends a block again when its connection breaks, so a write that was saved all the same takes effect twice.
Should: with the settings of docs/use/clients.md it takes effect once, and the client goes on, after a long outage too.
usage: node_redis_writes_twice.py ABREAST [earlier]   (exit 1: the bug shows; 2: the scene could not be set)
With `earlier` the client has the settings that the page gave before."""

from cluster import *
from paths import ROOT

CLIENT = """
const sentinelRootNodes = [7400, 7401, 7402].map((port) => ({ host: "127.0.0.1", port }));
const settings = process.argv[1] ? {} : { maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 } };
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, ...settings }).on("error", () => {});
require("readline").createInterface({ input: process.stdin }).on("line", async (line) => {
  try { console.log(JSON.stringify(await eval(line)) ?? "done"); } catch (error) { console.log("failed:", error.message); }
});
"""
os.environ["NODE_PATH"] = f"{ROOT}/target/test-clients/node_modules"
cl = Cluster(sys.argv[1], 7400)
node = subprocess.Popen(["node", "-e", CLIENT, *sys.argv[2:]], stdin=-1, stdout=-1, text=True)
atexit.register(node.kill)


def send(code):
    print(code, file=node.stdin, flush=True)


def ask(code):
    send(code)
    return node.stdout.readline().strip()


def count():
    for _ in range(20):
        if not (reply := ask("primary.get('views')")).startswith("failed"):
            break
        time.sleep(0.5)
    return reply


if cl.ready() != 0 or all(ask("primary.connect().then(() => primary.set('views', '0'))") != '"OK"' for _ in range(5)):
    sys.exit(2)
# The connection breaks while the record waits for a backup, and then it commits.
[cl.p[i].send_signal(signal.SIGSTOP) for i in (1, 2)]
send("primary.multi().incr('views').exec()")
time.sleep(0.1)
cl.conn(0)("CLIENT", "KILL", "TYPE", "normal")
[cl.p[i].send_signal(signal.SIGCONT) for i in (1, 2)]
print("the block:", node.stdout.readline().strip())
cl.ready()
print("views:", after_break := count())

down = [last := cl.primary(), (last + 1) % 3]
[cl.kill(i) for i in down]
for _ in range(4):
    print("with no primary:", ask("Promise.race([primary.get('views'), new Promise((wake) => setTimeout(wake, 2000))])"))
    time.sleep(1)
[cl.start(i) for i in down]
cl.ready()
print("after the outage:", after_outage := count())
sys.exit(0 if after_break == after_outage and after_outage in ('"0"', '"1"') else 1)
