#!/usr/bin/env python3
# case: B273 mended
"""PUBLISH is acknowledged, and only then does a backup's subscriber send UNSUBSCRIBE. It must get the message first
(P150). usage: unsubscribe_on_backup_drops_message.py ABREAST [control]   (exit 1: the bug shows; `control` subscribes
on the primary)"""

import sys

from cluster import Cluster, Err

cl = Cluster(sys.argv[1], 17200)
p = cl.ready()
publisher, subscriber = cl.conn(p), cl.conn(p if "control" in sys.argv else (p + 1) % 3)
missed = 0
for n in range(300):
    assert subscriber("SUBSCRIBE", f"news:{n}")[0] == b"subscribe"
    assert not isinstance(publisher("PUBLISH", f"news:{n}", n), Err)
    if subscriber("UNSUBSCRIBE", f"news:{n}")[0] == b"message":
        subscriber.read()
    else:
        missed += 1
print(f"{missed} of 300 acknowledged messages were missed")
sys.exit(missed > 0)
