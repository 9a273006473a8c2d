# case: B625 mended
# case: B684 mended -- request
"""`abreast backup` never ends if only the connection that carries its request falls silent.

That connection waits while the nodes digest their data, which may take hours. A firewall or a path may lose it. Here
nft drops its packets from the node's answer on. The command pings the node on a second connection, which still
works, and so it waits without end. A follower hangs in the same way, says nothing, and never has a copy.

Promise (archives.md): "It waits for as long as there is progress. It fails if its node sends nothing for 30 s."

`request` drops them from the request on. That is then never acknowledged, and Linux sends no keepalive probe (B684).
`control` drops nothing. It needs nft.
"""

import subprocess
import sys
import time
from pathlib import Path

from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run, spawn

# A TCP header has 32 bytes here, and the subcommand is 21 bytes into the request.
RULES = """
table ip firewall {
    set asking { type inet_service; flags dynamic; }
    set forgotten { type inet_service; flags dynamic; }
    chain input {
        type filter hook input priority 0;
        tcp dport 7001 @th,424,64 0x4241434b55500d0a add @asking { tcp sport }
        tcp sport 7001 tcp dport @asking ip length > 100 add @forgotten { tcp dport }
        tcp sport 7001 tcp dport @forgotten drop
        tcp dport 7001 tcp sport @forgotten drop
    }
}
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000).create()
    cluster.connect(cluster.primary())("SET", "key", 1)
    if not is_control:
        rules = RULES.replace("add @asking", "add @forgotten") if "request" in sys.argv else RULES
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    plain = spawn([program, "backup", cluster.address(1), f"{ROOT}/plain"], f"{ROOT}/plain.log")
    follower = Follower(program, cluster.address(1), f"{ROOT}/followed")

    def waiting() -> list[str]:
        has_outcome = follower.process.poll() is not None or Path(f"{ROOT}/followed/backup.json").exists()
        has_outcome |= "will be begun anew" in follower.output()
        return ["backup"] * (plain.poll() is None) + ["the follower's copy"] * (not has_outcome)

    end = time.time() + 70
    while waiting() and time.time() < end:
        time.sleep(0.2)
    if not is_control and "elements" not in run("nft", "list", "set", "ip", "firewall", "forgotten")[1]:
        raise SceneFailed("no connection was cut")
    return bool(waiting()), f"still waiting: {waiting()}; the follower has said {follower.output()[-100:]!r}"


if __name__ == "__main__":
    main(scene)
