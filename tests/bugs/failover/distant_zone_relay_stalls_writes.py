# case: B419 mended alone
"""With no fault at all, every write stalls again and again if the only other zone is distant and is relayed to.

A primary and three backups run in zone a, and one more backup in zone b, with a round trip of 170 ms. Only b1 can
confirm a write. It is over 40 ms behind the near backups, so it is never kept as a hub, and is told to fetch the log
from one of them. Calling that hub takes longer than the 600 ms that the primary allows. So the primary sends the
log itself for a second, and then tries a hub again, for ever. All writes wait each time.

deploying.md: "every write waits for one round trip to the nearest other zone", and the primary sends its log to three
backups "in different zones where it can. Each relays it within its own zone".

With `control` there is no a4, and so no relay.
"""

import fcntl
import os
import queue
import struct
import threading
import time

from zones_rig import Cluster, NoScene, main, sh

ROUND_TRIP = 0.17
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


class DistantCluster(Cluster):
    def start(self, name: str) -> None:
        if not self.nodes:
            delay(self.host("b1"))
        super().start(name)


def delay(host: str) -> None:
    """Routes the packets between `host` and the other nodes through this process, which holds each for a while."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_HEADER))
    sh("ip link set wan up txqueuelen 10000 && ip route add default dev wan table 100")
    sh("for it in all wan; do echo 0 >/proc/sys/net/ipv4/conf/$it/rp_filter; done")
    sh("ip rule add pref 1 iif wan lookup main && ip rule add pref 2 iif lo lookup main")
    sh(f"ip rule add pref 3 from {host} lookup 100 && ip rule add pref 4 to {host} lookup 100")
    packets: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def take() -> None:
        while packet := os.read(tun, 1 << 16):
            packets.put((time.monotonic() + ROUND_TRIP / 2, packet))

    def deliver() -> None:
        while True:
            due, packet = packets.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(tun, packet)

    for work in take, deliver:
        threading.Thread(target=work, daemon=True).start()


def scene(binary: str, control: bool) -> tuple[bool, str]:
    names = ["a1", "a2", "a3", "b1"] + ["a4"] * (not control)
    cluster = DistantCluster(binary, {name: name[0] for name in names})
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    begin = time.monotonic() + 3
    waits: list[float] = []

    def write(key: str) -> None:
        connection = cluster.conn("a1", 10)
        while (sent := time.monotonic()) < begin + 15:
            if connection("INCR", key) and sent > begin:
                waits.append(time.monotonic() - sent)
            time.sleep(hash((key, sent)) % 200 / 1000)

    writers = [threading.Thread(target=write, args=[f"key:{index}"]) for index in range(30)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    if not waits or min(waits) < ROUND_TRIP:
        raise NoScene("the writes did not wait for zone b")
    slow = sum(wait > 3 * ROUND_TRIP for wait in waits)
    detours = cluster.log("a1", 1000).count("does not get through its hub")
    saw = f"{slow} of {len(waits)} writes took over three round trips, and the slowest {max(waits):.2f} s"
    return slow > len(waits) / 20, f"{saw}; the primary gave up on a hub {detours} times"


main(scene)
