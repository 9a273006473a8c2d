#!/usr/bin/env python3
# case: B390 mended
"""One backup of three nodes has been dead for 15 s, so one more failure, or one restart, stops writes.

docs/operate/monitoring.md: `status` has "a `Trouble:` line for anything that needs attention", and links to the
runbooks, whose first is "A node is down". docs/operate/upgrading.md relies on that: "Bring back or remove every member
that is down, until `status` shows no trouble", and a rolling upgrade begins once "`abreast status` shows no trouble".
So `status` should show trouble exactly when a member is down. In the control none is.

usage: status_silent_about_dead_member.py ABREAST [control]"""

import sys
import time

from operator_rig import Rig, run, verdict


def main() -> None:
    rig, is_down = Rig(sys.argv[1]).up(), "control" not in sys.argv
    if is_down:
        rig.kill(2)
    time.sleep(15)
    if "Trouble:" in rig.cli("status", 0)[1]:
        verdict(not is_down, "status shows trouble")
    rig.stop(1)
    time.sleep(1)
    reply = rig.conn(0)("SET", "key", 1)
    verdict(reply != "OK", f"status showed no trouble, so the rolling upgrade began with n1; a write then got: {reply}")


run(main)
