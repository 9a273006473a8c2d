#!/usr/bin/env python3
# case: B199 mended -- multi
# case: B199 mended -- patched
"""node-redis, with the settings of docs/use/clients.md, sends the first command that finds its connection closed after those that were called behind it.
So `Promise.all([set(k, "old"), set(k, "new")])` answers OK twice, and leaves "old".
Should: a client's commands take effect in the order of the calls, as they do at any other time.
usage: SCRIPT ABREAST [control|switchover] [multi|ping|patched]   (exit 1: the bug shows). The fault is a killed primary, or a switchover. With `control` there is none.
With `multi` each pair goes in one pipeline, as the page advises. With `ping` a handler tries to be the first to find the connection closed.
With `patched` the library has the patch that the page offers. The fault is the library's, so the cases are the page's two ways round it."""

from rewind import *
from paths import ROOT

CLIENT = """
for (let c = 0; c < 9; c++) {
const sentinelRootNodes = [0, 1, 2].map((i) => ({ host: "127.0.0.1", port: 7400 + ((c + i) % 3) }));
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 } }).on("error", () => {});
let busy;
if (process.argv.includes("ping"))
  primary.on("client-error", async () => { if (busy) return; busy = true; while (await primary.ping().then(() => false, () => true)); busy = false; });
const both = (key) => process.argv.includes("multi") ? primary.multi().set(key, "old").set(key, "new").execAsPipeline()
  : Promise.all([primary.set(key, "old"), primary.set(key, "new")]);
const sleep = (ms) => new Promise((go) => setTimeout(go, ms));
(async () => {
  while (await primary.connect().then(() => false, () => true)) await sleep(100);
  for (let n = c; ; n += 9, await sleep(10 + 20 * c))
    await both("k" + n).then(() => console.log("k" + n), () => {});
})();
}
"""


def patch_library(folder):
    shutil.copytree(os.environ["NODE_PATH"], f"{folder}/node_modules")
    subprocess.run(["patch", "-p1", "-i", f"{ROOT}/clients/node-redis/@redis+client+6.4.0.patch"], cwd=folder, check=True)
    os.environ["NODE_PATH"] = f"{folder}/node_modules"


def shows():
    cl = Cluster(sys.argv[1], 7400)
    if "patched" in sys.argv:
        patch_library(cl.dir)
    cl.ready()
    node = subprocess.Popen(["node", "-e", CLIENT, *sys.argv[2:]], stdout=-1, text=True)
    atexit.register(node.kill)
    saved = [node.stdout.readline().strip()]
    threading.Thread(target=lambda: [saved.append(line.strip()) for line in node.stdout], daemon=True).start()
    for _ in range(8):
        old = cl.ready()
        if "switchover" in sys.argv:
            cl.cli("switchover", old)
        elif "control" not in sys.argv:
            cl.kill(old), time.sleep(1.5), cl.start(old)
        time.sleep(1.5)
    keys = list(saved)
    wrong = [key for key, value in zip(keys, cl.conn(cl.ready())("MGET", *keys)) if value != b"new"]
    print(f"{len(keys)} pairs were acknowledged, and these hold the older value: {wrong}")
    assert len(keys) > 100
    return bool(wrong)


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
