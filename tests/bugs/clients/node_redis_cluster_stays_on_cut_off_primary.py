# case: B704 mended -- anew
"""node-redis's cluster client stays with a primary that is cut off from the other nodes, though they have a new one.

That node answers `CLUSTERDOWN`, and the library asks for the slots again only after a `MOVED`.

With `control` the role moves by a switchover, and nobody is cut off. With `anew` the application makes a new client
after `CLUSTERDOWN`, as docs/use/clients.md says. The fault is the library's, so that is the case.

usage: node_redis_cluster_stays_on_cut_off_primary.py ABREAST [anew] [control]
"""

import os
import subprocess
import sys
import time

from clients_rig import Network, nft
from paths import ROOT
from scenes import NoScene, main

WRITER = """
const rootNodes = [7030, 7031, 7032, 7033].map((port) => ({ url: `redis://127.0.0.1:${port}` }));
const connect = () => require("redis").createCluster({ rootNodes }).on("error", () => {}).connect();
(async () => {
  let client = await connect();
  for await (const _ of require("readline").createInterface(process.stdin)) {
    const silence = new Promise((resolve) => setTimeout(resolve, 6000, "no answer"));
    const reply = await Promise.race([client.set("key", "1").catch((error) => error.message), silence]);
    if (process.argv[1] && reply.startsWith("CLUSTERDOWN")) {
      client.destroy();
      client = await connect();
    }
    console.log(reply);
  }
  process.exit();
})();
"""
# A cut-off node tells its clients within 5 s.
PATIENCE = 15


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Network(program, 7000, 4)
    old = cluster.ready()
    environment = {**os.environ, "NODE_PATH": f"{ROOT}/target/test-clients/node_modules"}
    command = ["node", "-e", WRITER, "anew" if "anew" in sys.argv[2:] else ""]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as writer:

        def write() -> str:
            assert writer.stdin and writer.stdout
            os.write(writer.stdin.fileno(), b"\n")
            return writer.stdout.readline().decode().strip()

        if write() != "OK":
            raise NoScene("the first write failed")
        if is_control:
            cluster.cli("switchover", old)
        else:
            for match in f"ct mark {old + 1} tcp dport 7010-7019", f"tcp dport {7010 + old}":
                nft(f"add rule inet cuts cut{old} {match} drop\n")
        cluster.write_elsewhere(old, "SET", "other", 1)
        began = time.monotonic()
        while (reply := write()) != "OK" and time.monotonic() < began + PATIENCE:
            time.sleep(0.1)
        return reply != "OK", f"{time.monotonic() - began:.1f} s after the new primary's first write: {reply}"


main(scene)
