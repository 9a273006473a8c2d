#!/usr/bin/env python3
# case: B377 mended
"""Connections sign in and then log out with RESET. Their user is then removed from the users file.

docs/operate/security.md: "RESET logs out." Before authentication a connection gets 10 s and requests of 16 KiB, and "a
new client is refused only if authenticated clients have all of --max-clients". So 12 s later an admin should get in,
and a logged-out connection should not be able to send 30 MiB. The control's connections never sign in.

usage: reset_escapes_stranger_limits.py ABREAST [control]"""

import sys
import time

from operator_rig import BASE, Conn, Rig, run, verdict

MAX_CLIENTS = 20


def main() -> None:
    rig = Rig(sys.argv[1], n=2, options=["--users-file", "{dir}/users", "--max-clients", str(MAX_CLIENTS)])
    rig.put("users", "default admin a\nformer read-only b\n")
    rig.login = ("default", "a")
    rig.up()
    time.sleep(1)
    strangers = [Conn(BASE + 1) for _ in range(MAX_CLIENTS)]
    for stranger in () if "control" in sys.argv else strangers:
        if stranger.pipe([("AUTH", "former", "b"), ("RESET",)]) != ["OK", "RESET"]:
            verdict(2, "could not sign in and out")
    rig.put("users", "default admin a\n")
    time.sleep(12)

    try:
        admin = rig.conn(1)("PING")
    except OSError as error:
        admin = f"refused ({error})"
    try:
        takes_large = strangers[0]("ECHO", "x" * (30 << 20)).startswith("NOAUTH")
    except OSError:
        takes_large = False
    verdict(
        admin != "PONG" or takes_large,
        f"after 12 s the admin is {admin}; a stranger's 30 MiB request was read whole: {takes_large}",
    )


run(main)
