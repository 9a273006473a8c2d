#!/usr/bin/env python3
# case: B126 mended
"""node-redis 6.4.0: a check-and-set that a failover interrupts can hang the client for good.

`use` lends the one connection to the primary. If its function fails while it watches a key, the connection is RESET before it is
given back. If that fails too, it is never given back (`releaseClientLease`), and every later command waits for it, with no error.

Should: no client hangs that watches on a connection of its own, as docs/use/clients.md says to.
usage: node_redis_watch_hangs.py PROGRAM [earlier]     earlier: watch inside `use`.
"""

import os, subprocess, sys, time
from cluster import Cluster
from paths import ROOT

os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
CLIENT = """
const { setTimeout: sleep } = require("node:timers/promises"), mode = process.argv[1], last = [];
const sentinelRootNodes = [7400, 7401, 7402].map((port) => ({ host: "127.0.0.1", port }));
const settings = { maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 } };
async function run(n) {
  const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, ...settings }).on("error", () => {});
  while (await primary.connect().then(() => false, () => true));
  let watcher;
  const plain = async (work) => {
    try {
      if (!watcher && !primary.getMasterNode()) throw new Error("no primary yet");
      watcher ??= await require("redis").createClient({ socket: { ...primary.getMasterNode(), reconnectStrategy: false, socketTimeout: 5000 },
        pingInterval: 1000, commandOptions: settings.commandOptions }).on("error", () => {}).connect();
      await work(watcher);
    } catch (error) {
      if (watcher?.isOpen) watcher.destroy();
      watcher = undefined;
      await primary.ping();
      throw error;
    }
  };
  const use = mode == "earlier" ? (work) => primary.use(work) : plain;
  for (const key = "k" + n; ; last[n] = Date.now())
    await use(async (client) => {
      await client.watch(key);
      const value = +(await client.get(key));
      await sleep(5);
      await client.multi().set(key, String(value + 1)).exec();
    }).catch(() => sleep(10));
}
for (let n = 0; n < 8; n++) run(n);
require("readline").createInterface({ input: process.stdin })
  .on("line", (ms) => console.log(last.length, last.filter((at) => Date.now() - at > +ms).length));
"""
cluster = Cluster(sys.argv[1], 7400)
primary = cluster.ready()
mode = sys.argv[2] if len(sys.argv) > 2 else "documented"
node = subprocess.Popen(["node", "-e", CLIENT, mode], stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, text=True)


def silent_for(seconds):
    print(seconds * 1000, file=node.stdin, flush=True)
    return [int(word) for word in node.stdout.readline().split()]


try:
    while silent_for(1)[0] < 8:
        time.sleep(0.5)
    for turn in range(1, 13):
        if turn % 3:
            cluster.cli("switchover", primary)
        else:
            cluster.kill(primary)
            time.sleep(1.5)
            cluster.start(primary)
        primary = cluster.ready()
        time.sleep(2)
        if silent_for(2)[1]:
            time.sleep(15)
            if hung := silent_for(15)[1]:
                print(f"after failover {turn}, {hung} of 8 clients have had neither an answer nor an error for 15 s")
                sys.exit(1)
    print("no client hung in 12 failovers; their counters:", cluster.conn(primary)("MGET", *[f"k{n}" for n in range(8)]))
finally:
    node.kill()
