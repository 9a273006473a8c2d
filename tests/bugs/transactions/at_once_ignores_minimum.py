#!/usr/bin/env python3
# case: B281 mended
"""A read-only user sends `AT min timeout ONCE client number GET key` to a backup, with the position of a write that
has just been acknowledged. The backup does not wait, and answers from before that write.
Should (contract.md): AT "runs the command on a prefix of at least `min`", or refuses. clients.md says that ONCE
works with any data command, and that "for a user who may not write, it has no effect".
usage: at_once_ignores_minimum.py ABREAST [control]   (exit 1: the bug shows; control: the same reads without ONCE)"""

import tempfile
from typing import Any

from clocks_rig import judge
from cluster import Cluster, Conn, Err

ROUNDS = 2000


class WithUsers(Cluster):
    def conn(self, i: int, timeout: float = 20, user: str = "default") -> Conn:
        connection: Conn = super().conn(i, timeout)
        assert connection("AUTH", user, f"{user}-has-a-long-password") == "OK"
        return connection


def shows(binary: str, is_control: bool) -> object:
    with tempfile.NamedTemporaryFile("w") as users:
        users.write("default admin default-has-a-long-password\nreports read-only reports-has-a-long-password\n")
        users.flush()
        cluster = WithUsers(binary, 24100, extra=["--users-file", users.name])
        primary = cluster.ready()
        writer, reader = cluster.conn(primary), cluster.conn((primary + 1) % 3, user="reports")

        def read(least: int, number: int) -> Any:
            once = () if is_control else ("ONCE", "report", number)
            return reader("AT", least, 1000, *once, "GET", "likes")

        stale = 0
        for number in range(1, ROUNDS + 1):
            position, likes = writer("AT", 0, 0, "INCR", "likes")
            reply = read(position, number)
            stale += not isinstance(reply, Err) and int(reply[1] or 0) < likes
        far = read(position + 1_000_000, ROUNDS + 1)
    print(f"{stale} of {ROUNDS} reads missed the write that they named; AT {position + 1_000_000} answered {far}")
    return stale or not isinstance(far, Err)


judge(shows)
