# case: B689 mended -- guarded
# case: B689 mended -- ioredis guarded
# case: B689 mended -- ioredis6
"""After a switchover, ioredis 5's cluster client reads from backups for good, though it is set to read from the master.

The old primary closes the client's connection. The library then drops that node, and asks for the slots only after a
`MOVED` or a lost command. It has no other master to ask, so it picks any node, on connections that have said
`READONLY`. Those serve it, so no `MOVED` comes until it writes.

With `control` there is no switchover. With `ioredis6` or `ioredis` it uses that package.
With `guarded` it has the line that docs/use/clients.md gives. The fault is the library's, so the cases are those two
ways round it.

usage: ioredis5_cluster_reads_backups.py ABREAST [ioredis6|ioredis] [guarded] [control]
"""

import json
import os
import subprocess
import sys

from clients_rig import Network
from paths import ROOT
from scenes import NoScene, main

READER = """
const Redis = require(process.argv[1]);
const client = new Redis.Cluster([7030, 7031, 7032].map((port) => ({ host: "127.0.0.1", port })));
client.on("error", () => {});
if (process.argv[2]) client.on("+node", (node) => (node.readonly = async () => "OK"));
(async () => {
  for await (const _ of require("readline").createInterface(process.stdin))
    console.log(JSON.stringify(await client.get("likes").catch((error) => error.message)));
  process.exit();
})();
"""
ROUNDS = 1000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Network(program, 7000)
    primary = cluster.ready()
    package = next((it for it in sys.argv[2:] if it.startswith("ioredis")), "ioredis5")
    environment = {**os.environ, "NODE_PATH": f"{ROOT}/target/test-clients/node_modules"}
    command = ["node", "-e", READER, package, "guarded" if "guarded" in sys.argv[2:] else ""]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as reader:

        def read() -> int:
            assert reader.stdin and reader.stdout
            os.write(reader.stdin.fileno(), b"\n")
            return int(json.loads(reader.stdout.readline()))

        assert cluster.conn(primary)("INCR", "likes") == read()
        if not is_control:
            old, (code, text) = primary, cluster.cli("switchover", primary)
            if code or (primary := cluster.ready()) == old:
                raise NoScene(text)
        writer = cluster.conn(primary)
        stale = sum(writer("INCR", "likes") > read() for _ in range(ROUNDS))
    backups = [i for i in range(3) if i != primary]
    served = [b"cmdstat_get:calls=" in cluster.conn(i)("INFO", "commandstats") for i in backups]
    return stale > 0, f"{stale} of {ROUNDS} reads missed an acknowledged write. Backups that have run GET: {served}"


main(scene)
