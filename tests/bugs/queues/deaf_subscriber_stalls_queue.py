# case: B488 mended
"""A waiter that has not read a large message holds up every later waiter, on their other lists too.

Usage: script ABREAST [control]

A client subscribes, waits in `BLPOP` on `urgent` and 600 other lists, and then freezes. A message of 60 MiB is
published to it. Three jobs are pushed to `urgent`, and three to `usual`. Another worker's `BLPOP urgent usual 2`
must get one of the six. So must the first client, once it has read its message.

In the control, the message has 1 MiB.
"""

import time

from cluster import Cluster, enc
from scenes import NoScene, main


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000, memory="256MiB", oom_mib=2048)
    primary = cluster.ready()
    frozen, producer, worker = (cluster.conn(primary) for _ in range(3))
    frozen("SUBSCRIBE", "news")
    frozen.s.sendall(enc(["BLPOP", "urgent", *range(600), 0]))
    time.sleep(0.5)
    if producer("PUBLISH", "news", b"x" * ((1 if is_control else 60) << 20)) != 1:
        raise NoScene("the message was refused")
    time.sleep(2)
    if producer.pipe([["RPUSH", key, 1, 2, 3] for key in ("urgent", "usual")]) != [3, 3]:
        raise NoScene("the jobs were refused")
    reply = worker("BLPOP", "urgent", "usual", 2)
    left = [producer("LLEN", key) for key in ("urgent", "usual")]
    frozen.read()
    late = frozen.read()
    return not (reply and late), f"the worker got {reply}, which left {left} jobs, and the other then got {late}"


main(scene)
