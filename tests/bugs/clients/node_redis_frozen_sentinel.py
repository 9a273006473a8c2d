#!/usr/bin/env python3
# case: B168 mended -- backup
# case: B168 mended -- primary dead
"""node-redis, with the earlier settings of docs/use/clients.md, asks its first Sentinel for the master every second, with no timeout, and holds every
command back until it has the answer. So one frozen node stops the client for as long as it is frozen, even if that node is only a backup.
Should: the client goes on writing, since there is a working primary.
usage: node_redis_frozen_sentinel.py ABREAST backup|primary [dead] [control] [earlier]   (exit 1: the bug shows)
With `dead` the node is killed and its port drops all packets. With `control` the frozen backup is not the client's first Sentinel."""

from rewind import *
from paths import ROOT

CLIENT = """
const [more, ...ports] = process.argv.slice(1), sentinelRootNodes = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const primary = require("redis").createSentinel({ name: "abreast", sentinelRootNodes, maxCommandRediscovers: 0, scanInterval: 8000,
  commandOptions: { timeout: 5000, rejectInFlight: true },
  sentinelClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 2000 }, pingInterval: 500 },
  nodeClientOptions: { socket: { connectTimeout: 2000, socketTimeout: 5000, reconnectStrategy: false }, pingInterval: 1000 }, ...JSON.parse(more) });
primary.on("error", () => {});
(async () => {
  while (await primary.connect().then(() => false, () => true));
  for (;;) {
    console.log(await primary.set("k", "v").catch((error) => error.message));
    await new Promise((go) => setTimeout(go, 100));
  }
})();
"""


def go_silent(cl, i):
    """As a machine that has lost its power: whatever is sent to its ports is dropped. This namespace's loopback is all that changes."""
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "this needs a network namespace of its own"
    ip = lambda words: subprocess.run(["ip", *words.split()], check=True)
    ip("link add void type veth peer name void2"), ip("link set void up"), ip("link set void2 up")
    subprocess.run("echo 1 > /proc/sys/net/ipv4/conf/void/route_localnet", shell=True, check=True)
    ip("neigh add 127.0.0.1 lladdr 02:00:00:00:00:01 dev void"), ip("route add default dev void table 7")
    ip("rule add pref 9 lookup local"), ip("rule del pref 0")
    for way in ("dport", "sport"):
        ip(f"rule add pref 1 ipproto tcp {way} {cl.base + i} lookup 7")
    ip("route flush cache")
    cl.kill(i)
    try:
        cl.conn(i, 1)
    except TimeoutError:
        return
    raise AssertionError("it still answers")


def shows():
    cl = Cluster(sys.argv[1], 7400, n=4)
    assert cl.ready() == 0
    frozen = int(sys.argv[2] == "backup")
    order = [2, 1, 0] if "control" in sys.argv else [frozen, 2, 3]
    more = json.dumps({"scanInterval": 1000, "sentinelClientOptions": {}, "nodeClientOptions": {}, "commandOptions": {}} if "earlier" in sys.argv else {})
    node = subprocess.Popen(["node", "-e", CLIENT, more, *(str(7400 + i) for i in order)], stdout=-1, text=True)
    atexit.register(node.kill)
    lines = []
    threading.Thread(target=lambda: [lines.append((time.time(), line.strip())) for line in node.stdout], daemon=True).start()
    for _ in range(400):
        time.sleep(0.05 * (len(lines) < 25))
    assert any(line == "OK" for _, line in lines)
    cl.p[frozen].send_signal(signal.SIGSTOP)
    if "dead" in sys.argv:
        go_silent(cl, frozen)
    began = time.time()
    time.sleep(3)
    assert cl.primary() not in (frozen, None)
    # By then a scan has begun.
    time.sleep(max(0, began + 10 - time.time()))
    while time.time() < began + 40:
        if wrote := [at for at, line in lines if line == "OK" and at > began + 10]:
            print(f"the client wrote after {wrote[0] - began:.1f} s, and got", {line for at, line in lines})
            return False
        time.sleep(0.2)
    print("no write in 30 s, although there is a primary. The client got", {line for at, line in lines if at > began + 10} or "no answer")
    return True


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
