#!/usr/bin/env python3
# case: B96 mended -- ends
# case: B97 mended -- watch
# case: B97 mended -- watch ioredis5
"""ioredis across a failover, with the settings that docs/use/clients.md gives. With `earlier`, those that it gave before.

ends:  ioredis 5 (5.8.2, one of the two versions that the tests install) ends for good when the primary is killed: every
       later command fails with "Connection is closed." Its failover detector outlives the broken connection, and a
       `+switch-master` that comes while the client is asking a Sentinel for the master cancels the reconnection. A node holds
       that very question until the election is over, and publishes `+switch-master` just before it answers
       (server/sentinel.rs, `PrimaryWatch::run`). The tests run ioredis 5 only with its defaults.
watch: ioredis (5 or 6) reconnects in silence between WATCH and MULTI, and the block then runs unwatched on the new primary.
       Two clients both turn a counter from 0 to 1, and both are told that they succeeded.

usage: ioredis_failover.py PROGRAM ends|watch [earlier] [PACKAGE]
"""

import os, subprocess, sys, time
from cluster import Cluster
from paths import ROOT

mode, is_earlier = sys.argv[2], "earlier" in sys.argv
package = next((a for a in sys.argv[3:] if a.startswith("ioredis")), "ioredis5" if mode == "ends" else "ioredis6")
os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
CLIENT = """
const [library, earlier] = process.argv.slice(1);
const watchful = earlier || library != "ioredis5" ? { failoverDetector: true } : { socketTimeout: 3000 };
const primary = new (require(library))({
  name: "abreast", sentinels: [7400, 7401].map((port) => ({ host: "127.0.0.1", port })), ...watchful,
  sentinelCommandTimeout: 1000, autoResendUnfulfilledCommands: false, commandTimeout: 5000,
}).on("error", () => {});
const watcher = earlier ? primary : primary.duplicate({ retryStrategy: null, failoverDetector: false }).on("error", () => {});
require("readline").createInterface({ input: process.stdin }).on("line", async (line) => {
  try { console.log(JSON.stringify(await eval(line))); } catch (error) { console.log("failed:", error.message); }
});
"""
cluster = Cluster(sys.argv[1], 7400)
old = cluster.ready()
node = subprocess.Popen(["node", "-e", CLIENT, package, "yes" * is_earlier], stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, text=True)


def ask(code):
    print(code, file=node.stdin, flush=True)
    return node.stdout.readline().strip()


try:
    if old is None or ask("primary.set('stock', 0)") != '"OK"':
        sys.exit(2)
    time.sleep(0.5)
    if mode == "ends":
        for attempt in range(4):
            cluster.kill(old)
            new = cluster.primary()
            time.sleep(3)
            reply = ask("primary.set('k', 1)")
            print(f"kill {attempt + 1}, three seconds after the failover: {reply}; status {ask('primary.status')}")
            if ask("primary.status") == '"end"':
                sys.exit(1)
            cluster.start(old)
            old = cluster.ready()
            time.sleep(1)
    else:
        print("WATCH:", ask("watcher.watch('stock')"), "GET:", got := ask("watcher.get('stock')"))
        if got != '"0"' or cluster.cli("switchover", old)[0]:
            sys.exit(2)
        other = cluster.conn(cluster.ready())
        print("another client:", other.pipe([["WATCH", "stock"], ["GET", "stock"], ["MULTI"], ["SET", "stock", 1], ["EXEC"]]))
        reply = ask("watcher.multi().set('stock', 1).exec()")
        print("EXEC:", reply)
        sys.exit(int("OK" in reply))
finally:
    node.kill()
