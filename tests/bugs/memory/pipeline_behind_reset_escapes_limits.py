# case: B673 mended
"""What is pipelined right behind `RESET` escapes a stranger's limits.

security.md: after `RESET` a connection "has all the limits of one that has yet to authenticate". But it is answered
over 1,000 times, and is not closed at its tenth wrong password, or at a request of over 16 arguments.

usage: pipeline_behind_reset_escapes_limits.py ABREAST [control]   (control: it never signs in)
"""

import sys

from cluster import enc
from operator_rig import BASE, Conn, Rig, run, verdict


def count_replies(pipeline: bytes) -> int:
    client = Conn(BASE + 1)
    if "control" not in sys.argv:
        assert client("AUTH", "default", "a") == "OK"
        pipeline = enc(["RESET"]) + pipeline
    client.s.sendall(pipeline + enc(["QUIT"]))
    return sum(line.startswith(b"-") for line in client.f)


def main() -> None:
    rig = Rig(sys.argv[1], n=2, options=["--users-file", "{dir}/users"])
    rig.put("users", "default admin a\n")
    rig.login = ("default", "a")
    rig.up()
    counts = [count_replies(it) for it in (b"x\n" * 1200, enc(["AUTH", "wrong"]) * 20, enc(["DEL", *range(20)]) * 2)]
    verdict(counts != [1000, 10, 1], f"many requests, wrong passwords and long requests got {counts} replies")


run(main)
