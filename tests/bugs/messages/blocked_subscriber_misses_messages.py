# case: B617 mended
"""A subscriber that waits in a blocking command is sent only the first of a burst of large messages.

The rest stay in its mailbox, though it reads all that it is sent, until something else wakes its connection.

With `control` it sends no blocking command.

usage: blocked_subscriber_misses_messages.py ABREAST [control]
"""

from clients_rig import Resp3
from clocks_rig import wait_until
from cluster import Cluster, enc
from scenes import main

MESSAGES = 40


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    subscriber, publisher = Resp3(7000 + primary), cluster.conn(primary)
    subscriber.socket.sendall(enc(["SUBSCRIBE", "news"]))
    subscriber.read()
    if not is_control:
        subscriber.socket.sendall(enc(["BLPOP", "jobs", 0]))
        wait_until(lambda: b"blocked_clients:1" in publisher("INFO", "clients"))
    publisher.pipe([["MULTI"], *[["PUBLISH", "news", bytes(100_000)]] * MESSAGES, ["EXEC"]])
    subscriber.listen(4)
    return len(subscriber.pushes) != MESSAGES, f"after 4 s it had {len(subscriber.pushes)} of {MESSAGES} messages"


main(scene)
