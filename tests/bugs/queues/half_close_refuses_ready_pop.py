# case: B566 mended
"""A blocking pop that need not wait gets UNBLOCKED, if its client closes its sending side just after it.

limits.md: "If a client closes only its sending side, the node runs all of its requests, up to a blocking command that
would have to wait." No fault, and no other client. A list has one large job. A client sends `BLMOVE` and `DEL` of that
list, closes its sending side as `nc -N` does, and reads the replies. The pop is left to another thread for its size,
and since B537 is refused there if the end of input has come meanwhile. The `DEL` behind it still runs.

usage: half_close_refuses_ready_pop.py ABREAST [control]   (control: LMOVE)
"""

import socket
import time

import commands_rig as rig
from cluster import Cluster, Err, enc

WORDS = ["jobs", "taken", "LEFT", "RIGHT"]
MOVE = ["LMOVE", *WORDS] if rig.IS_CONTROL else ["BLMOVE", *WORDS, "1"]


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    producer, refusals, lost = nodes.conn(primary), [], 0
    for gap in (0, 0.0002, 0.0005, 0.001, 0.002) * 8:
        producer.pipe([("DEL", "taken"), ("RPUSH", "jobs", "x" * 2_000_000)])
        client = nodes.conn(primary)
        assert client("PING") == "PONG"
        client.s.sendall(enc(MOVE) + enc(["DEL", "jobs"]))
        time.sleep(gap)
        client.s.shutdown(socket.SHUT_WR)
        if isinstance(reply := client.read(), Err):
            refusals.append(reply)
        client.f.read()
        lost += producer("EXISTS", "jobs", "taken") == 0
    return refusals, f"{len(refusals)} of 40 pops were refused {set(refusals)}, and {lost} jobs are in neither list"


rig.run(scene, memory="256MiB")
