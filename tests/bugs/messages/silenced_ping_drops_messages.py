# case: B307 mended
"""A subscriber that has turned replies off loses messages at its PINGs, on a connection that stays open.

Scene: three nodes, no faults. A subscriber on the primary sends CLIENT REPLY OFF, and then keep-alive PINGs,
while another client publishes numbered messages.

Promise (features.md): "While a client stays connected and subscribed, it gets exactly once each message that was
published after its subscription began. ... If a message would be missed, the node closes the connection instead."

`control` leaves replies on.
"""

import sys
import threading
from collections.abc import Callable

from cluster import Cluster, Conn, enc

ROUNDS, BATCH = 4000, 5


def scene(connect: Callable[..., Conn], is_control: bool) -> int:
    """How many acknowledged messages the subscriber did not get."""
    publisher, subscriber, received = connect(), connect(), list[bytes]()
    if not is_control:
        subscriber.s.sendall(enc(["CLIENT", "REPLY", "OFF"]))
    subscriber("SUBSCRIBE", "albums")

    def listen() -> None:
        while received[-1:] != [b"end"]:
            push = subscriber.read()
            if push[0] == b"message":
                received.append(push[2])

    listener = threading.Thread(target=listen, daemon=True)
    listener.start()
    for first in range(0, ROUNDS * BATCH, BATCH):
        assert publisher.pipe([["PUBLISH", "albums", first + n] for n in range(BATCH)]) == [1] * BATCH
        subscriber.s.sendall(enc(["PING"]) * 200)
    subscriber.s.sendall(enc(["SUBSCRIBE", "last"]))
    while publisher("PUBLISH", "last", "end") == 0:
        pass
    listener.join(60)
    assert received[-1:] == [b"end"]
    return ROUNDS * BATCH - len(set(received[:-1]))


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    lost = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    print(f"{'BUG: ' * bool(lost)}the subscriber stayed connected, and missed {lost} of {ROUNDS * BATCH} messages")
    return int(bool(lost))


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
