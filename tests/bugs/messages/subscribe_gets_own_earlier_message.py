# case: B510 mended
"""A subscription gets a message that its own connection had published before it.

One connection sends `PUBLISH c early`, `SUBSCRIBE c` and `PUBLISH c late` together. The first is answered with 0
receivers, and is then delivered all the same. Redis delivers only the second.

With `control` it waits for the first reply before it subscribes.

usage: subscribe_gets_own_earlier_message.py ABREAST [control]
"""

from clients_rig import Resp3
from cluster import Cluster, enc
from scenes import main

ROUNDS = 20


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, wrong = Cluster(program, 24800), 0
    port = cluster.base + cluster.ready()
    for channel in range(ROUNDS):
        client = Resp3(port)
        early = enc(["PUBLISH", channel, "early"])
        rest = enc(["SUBSCRIBE", channel]) + enc(["PUBLISH", channel, "late"])
        client.socket.sendall(early if is_control else early + rest)
        client.reply()
        client.socket.sendall(rest if is_control else b"")
        client.reply()
        client("PING")
        wrong += any(push[-1] == b"early" for push in client.pushes)
    return wrong > 0, f"{wrong} of {ROUNDS} subscriptions got a message from before they began"


main(scene)
