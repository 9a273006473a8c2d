#!/usr/bin/env python3
# case: B208 mended
"""The `watcher` of docs/use/clients.md's node-redis section has no timeout that covers a sent command. If the primary freezes or its machine goes silent,
the application's WATCH loop hangs, long after the failover, and so never reaches "after any error, destroy it".
Should: it gets an error within about 5 s, and goes on with the new primary.
usage: SCRIPT ABREAST [control]   (exit 1: the bug shows). Both snippets are read from the page.
With `control` the primary is killed, not frozen."""

import re

import rewind
from rewind import *
from paths import ROOT

page = open(f"{ROOT}/docs/use/clients.md").read().partition("### node-redis")[2]
primary, watcher = re.findall(r"```js\n(.*?)```", page, re.S)[:2]
CLIENT = """const { createSentinel, createClient } = require("redis"), sleep = (ms) => new Promise((go) => setTimeout(go, ms));
(async () => {
%s
const make = async () => { %s; return watcher; };
setInterval(() => primary.incr("plain").then(() => console.log("plain"), () => {}), 200);
for (let watcher; ; await sleep(50))
  try {
    watcher ??= await make();
    await watcher.watch("k");
    await watcher.multi().set("k", +(await watcher.get("k")) + 1).exec();
    console.log("watched");
  } catch {
    if (watcher?.isOpen) watcher.destroy();
    watcher = undefined, await primary.ping().catch(() => {});
  }
})();""" % (primary.partition("\n")[2], watcher)


def shows():
    cl = Cluster(sys.argv[1], 7000, n=4)
    if cl.ready() != 2:  # Last in the client's list, so that no scan waits for it.
        cl.cli("switchover", cl.ready(), "--to", "n2")
    assert cl.ready() == 2
    node, last = subprocess.Popen(["node", "-e", CLIENT], stdout=-1, stderr=subprocess.DEVNULL, text=True), {}
    atexit.register(node.kill)
    threading.Thread(target=lambda: [last.update({line.strip(): time.time()}) for line in node.stdout], daemon=True).start()
    time.sleep(3)
    for _ in range(400):
        time.sleep(0.05 * (len(last) < 2))
    assert len(last) == 2
    cl.kill(2) if "control" in sys.argv else cl.p[2].send_signal(signal.SIGSTOP)
    began = time.time()
    while time.time() < began + 30 and min(last.values()) < began + 1:
        time.sleep(0.1)
    print(f"n{cl.primary()} is the primary; last successes, in seconds after the fault:", {k: round(t - began, 1) for k, t in last.items()})
    assert last["plain"] > began + 1
    return last["watched"] < began + 1


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
