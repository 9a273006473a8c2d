#!/usr/bin/env python3
# case: B473 mended
"""On a cluster with users, a worker sends a pipeline that pops 100 large jobs and ends with `RESET`, before it gives
the connection back to its pool. It reads the replies steadily, at about 1 MB a second. Nothing is wrong with any node.

docs/reference/limits.md lets a node end the wait for a client to read its replies only if memory is short or the
primary has stepped down. So the worker must get every job that was popped for it, as it does from 0.3.0.

usage: reset_cuts_off_earlier_replies.py ABREAST [control]   (control: the pipeline ends with PING)
"""

import socket
import sys
import time

from cluster import enc
from operator_rig import BASE, Rig, run, verdict

JOBS = 100


def main() -> None:
    rig = Rig(sys.argv[1], n=2, options=["--users-file", "{dir}/users"])
    rig.put("users", "default admin a\n")
    rig.login = ("default", "a")
    rig.up()
    time.sleep(1)
    primary = next(i for i in range(2) if rig.conn(i)("SET", "probe", 1) == "OK")
    rig.conn(primary).pipe([("RPUSH", "jobs", "x" * 250_000 + "!")] * JOBS)
    worker = socket.create_connection(("127.0.0.1", BASE + primary), 20)
    last = "PING" if "control" in sys.argv else "RESET"
    worker.sendall(enc(["AUTH", "a"]) + enc(["LPOP", "jobs"]) * JOBS + enc([last]))
    received = 0
    try:
        while received < JOBS and (data := worker.recv(16384)):
            received += data.count(b"!")
            time.sleep(0.012)
    except ConnectionError:
        pass
    popped = JOBS - int(rig.conn(primary)("LLEN", "jobs"))
    verdict(received < popped, f"{popped} jobs were popped, and the worker got {received}")


run(main)
