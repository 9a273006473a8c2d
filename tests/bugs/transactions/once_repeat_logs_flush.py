#!/usr/bin/env python3
# case: B288 mended
"""FLUSHALL is sent under ONCE, a key is written, and the FLUSHALL is repeated, which rightly deletes nothing.

docs/operate/monitoring.md: the node's log says "who emptied a database", with a line "when it runs" FLUSHALL.
docs/reference/contract.md has operators check a flush against it before they choose a point to restore. The control
sends no repeat.

usage: once_repeat_logs_flush.py ABREAST [control]"""

import sys
import time

from operator_rig import Rig, run, verdict


def main() -> None:
    rig = Rig(sys.argv[1], n=2).up()
    client = rig.conn(0)
    client.pipe([("ONCE", "ann", 1, "FLUSHALL"), ("SET", "key", 1)])
    if "control" not in sys.argv:
        client("ONCE", "ann", 1, "FLUSHALL")
    time.sleep(0.5)
    lines = [line for line in rig.text("n0.log").splitlines() if "FLUSHALL" in line and "repeat" not in line]
    verdict(len(lines) != 1, f"one flush ran, and {client('DBSIZE')} key is left; the log shows {len(lines)}")


run(main)
