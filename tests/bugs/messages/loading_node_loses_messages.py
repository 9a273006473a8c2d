#!/usr/bin/env python3
# case: B272 mended
"""A node that has just started confirms SUBSCRIBE. Every message published after that must arrive, or the connection
close (P150). usage: loading_node_loses_messages.py ABREAST [control]   (exit 1: the bug shows; `control` subscribes
once the node serves)"""

import os
import sys
import time

from cluster import Cluster, Err

cl = Cluster(sys.argv[1], 17200, memory="256MiB")
p = cl.ready()
b, publisher = (p + 1) % 3, cl.conn(p)
cl.kill(b)
for n in range(300):
    publisher.pipe([["SET", f"{n}:{i}", os.urandom(100)] for i in range(1000)])
cl.start(b)
if "control" in sys.argv:
    cl.ready()
for _ in range(20000):
    try:
        subscriber = cl.conn(b)
        if not isinstance(subscriber("SUBSCRIBE", "news"), Err):
            break
    except OSError:
        pass
    time.sleep(0.002)
sent = {b"%d" % n for n in range(200) if not isinstance(publisher("PUBLISH", "news", n), Err)}
cl.ready()
publisher("PUBLISH", "news", "end")
try:
    while (message := subscriber.read()[2]) != b"end":
        sent.discard(message)
except ConnectionError:
    print("the subscriber was disconnected, and so knows")
    sys.exit(0)
print(f"{len(sent)} of 200 messages were missed on an open connection")
sys.exit(bool(sent))
