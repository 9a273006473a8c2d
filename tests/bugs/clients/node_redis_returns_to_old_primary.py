#!/usr/bin/env python3
# case: B198 mended -- two
"""node-redis reconnects to the old primary by itself, without asking a Sentinel or `ROLE`. If the news of the failover has not reached it,
it reads from that backup until its next scan, which the advised settings put up to 8 s away.
Should: the client of the master misses no acknowledged write.
usage: SCRIPT ABREAST two|all|frozen|restart|switchover [earlier]   (exit 1: the bug shows)
two, all: the primary and a backup, or all nodes, are killed for 2 s while the client is idle. frozen: a switchover while its Sentinel, a backup, is frozen.
restart (the primary alone) and switchover are controls. With `earlier` the client lacks `reconnectStrategy: false`."""

from rewind import *
import contextlib
from paths import ROOT

CLIENT = """
const [earlier, ...ports] = process.argv.slice(1), sentinelRootNodes = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, ...(earlier ? {} : { reconnectStrategy: false }) }, pingInterval: 1000 } }).on("error", () => {});
const sleep = (ms) => new Promise((go) => setTimeout(go, ms));
(async () => {
  while (await primary.connect().then(() => false, () => true)) await sleep(100);
  console.log("connected");
  for await (const line of require("readline").createInterface({ input: process.stdin }))
    console.log(await primary.sendCommand(false, line.split(" ")).then(String, (error) => "-" + error.message));
})();
"""
acked = [0]


def write(cl):
    while not cl.done:
        for i in range(cl.n):
            with contextlib.suppress(OSError):
                c = cl.conn(i, 0.3)
                while not isinstance(count := c("INCR", "count"), Err):
                    acked[0] = count
        time.sleep(0.01)


def shows():
    cl, mode, shown = Cluster(sys.argv[1], 7400, n=4), sys.argv[2], 0
    cl.ready()
    threading.Thread(target=write, args=[cl], daemon=True).start()
    for _ in range(int(os.environ.get("ROUNDS", 3))):
        old = cl.ready()
        first = (old + 1) % 4 if mode in ("frozen", "switchover") else old
        ports = [str(7400 + (first + i) % 4) for i in range(4)]
        node = subprocess.Popen(["node", "-e", CLIENT, "earlier" * ("earlier" in sys.argv), *ports], stdin=-1, stdout=-1, text=True)
        atexit.register(node.kill)
        ask = lambda line: (print(line, file=node.stdin, flush=True), node.stdout.readline().strip())[1]
        assert node.stdout.readline().strip() == "connected" and ask("GET count").isdigit()
        began = time.time()
        if mode in ("frozen", "switchover"):
            if mode == "frozen":
                cl.p[first].send_signal(signal.SIGSTOP)
            threading.Timer(0.2, cl.cli, ["switchover", old, "--to", f"n{(old + 2) % 4}"]).start()
        else:
            down = {"restart": [old], "two": [old, (old + 1) % 4], "all": range(4)}[mode]
            stop(cl, *down), time.sleep(2), start(cl, *down), cl.ready(), time.sleep(1)
        stale, reads, refused = [], 0, 0
        while time.time() < began + (3 if mode == "switchover" else 10):
            least, value = acked[0], ask("GET count")
            reads += value.isdigit()
            if value.isdigit() and int(value) < least:
                stale.append(time.time())
                refused += len(stale) % 20 == 1 and ask("SET other 1").startswith("-READONLY")
        cl.p[first].send_signal(signal.SIGCONT), node.kill()
        span = f", over {stale[-1] - stale[0]:.2f} s; {refused} writes got READONLY" if stale else ""
        print(f"n{old} -> n{cl.ready()}: {len(stale)} of {reads} reads missed an acknowledged write{span}", flush=True)
        assert reads
        shown += len(stale)
    return shown > 0


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
