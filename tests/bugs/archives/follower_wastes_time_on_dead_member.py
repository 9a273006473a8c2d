# case: B442 mended
# case: B442 mended -- tunnel
"""A follower that works off a burst of writes keeps leaving its healthy node for members that do not answer.

archives.md: "If its node fails or falls behind, it turns to another." Here its node does neither.

The follower's links carry 4 MB/s. One backup of three nodes is frozen, as a dead machine looks from outside. A client
writes 120 MB at once. The script adds up the time for which the archive then stands still, though it is behind.
With `control` no node is frozen.
With `tunnel` none is either, but the follower reaches only the address that it was given.
"""

import os
import re
import signal
import socket
import sys
import time

import archives_rig as rig

RATE, VALUE_BYTES, VALUES = 4e6, 100_000, 1200


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000), f"{rig.ROOT}/archive"
    is_tunnel = "tunnel" in sys.argv[2:]
    silent = [socket.create_server(("127.0.0.1", 7060 + i)) for i in cluster.nodes]
    rig.run(program, "init", "--coordinator", cluster.url, "--members", cluster.members)
    for i in cluster.nodes:
        rig.Link(7050 + i, 7000 + i, rate=RATE)
        cluster.options = ["--advertise", f"127.0.0.1:{silent[i].getsockname()[1] if is_tunnel else 7050 + i}"]
        cluster.start(i)
    primary = cluster.wait_until_serving().primary()
    follower = rig.Follower(program, f"127.0.0.1:{7050 + (primary + 1) % 3}", archive).wait_until_following()
    if not is_control and not is_tunnel:
        cluster.processes[(primary + 2) % 3].send_signal(signal.SIGSTOP)
    client = cluster.connect(primary)
    for _ in range(VALUES):
        rig.wait_for("a write", lambda: client("SET", "picture", os.urandom(VALUE_BYTES)) == "OK")
    last = int(re.findall(rb"readable_position:(\d+)", client("INFO", "replication"))[0])

    def end() -> int:
        with open(f"{archive}/log/state.json") as state:
            return int(re.findall(r'"position":\s*(\d+)', state.read())[0])

    began, halts = time.time(), []
    while (reached := end()) < last and time.time() < began + 45:
        since = time.time()
        rig.wait_for("the archive to grow", lambda reached=reached: end() > reached)
        halts.append(time.time() - since)
    print(follower.output())
    halts = [round(halt, 1) for halt in halts if halt > 4.5]  # A piece takes about a second.
    return len(halts) > 1, (
        f"after {time.time() - began:.0f} s the archive is at {end()} of {last}, and it stood still for {halts} s"
    )


rig.main(scene)
