# case: B609 mended
# case: B609 mended -- large
"""A waiter that has not read a large message is overtaken by later waiters.

features.md: "Clients that wait for the same key are served in order of arrival." As in deaf_subscriber_stalls_queue.py,
a subscriber waits for `urgent` and 600 other lists, and is slow to read its messages. A second worker then waits too.
The first job must be the subscriber's, and the second worker must get the next without waiting for it to read.

With `control` the messages are small. With `large` the jobs need a thread, and more messages wait behind the first.

usage: deaf_waiter_loses_its_place.py ABREAST [control] [large]
"""

import sys
import time

from clocks_rig import wait_until
from cluster import Cluster, enc
from scenes import NoScene, main


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000, memory="256MiB", oom_mib=2048)
    primary = cluster.ready()
    slow, producer, worker = (cluster.conn(primary) for _ in range(3))
    is_large = "large" in sys.argv
    slow("SUBSCRIBE", "news")
    slow.s.sendall(enc(["BLPOP", "urgent", *range(600), 10]))
    wait_until(lambda: b"blocked_clients:1" in producer("INFO", "clients"))
    sizes = [1 if is_control else 60 << 20, *[100_000] * 3 * is_large]
    for size in sizes:
        if producer("PUBLISH", "news", bytes(size)) != 1:
            raise NoScene("a message was refused")
        time.sleep(2 if size == sizes[0] else 0)
    worker.s.sendall(enc(["BLPOP", "urgent", 10]))
    wait_until(lambda: b"blocked_clients:2" in producer("INFO", "clients"))
    producer("RPUSH", "urgent", *(job * (8 << 20 if is_large else 1) for job in (b"1", b"2")))
    second = worker.read()[1][:1]
    first = [reply[1][:1] for _ in range(len(sizes) + 1) if (reply := slow.read())[0] == b"urgent"]
    return (first, second) != ([b"1"], b"2"), f"the first waiter got job {first}, and the second {second}"


main(scene)
