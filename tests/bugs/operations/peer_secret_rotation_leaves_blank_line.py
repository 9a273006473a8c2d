#!/usr/bin/env python3
# case: B393 mended
"""Rotates the peer secret exactly as docs/operate/security.md says.

"1. Add an empty line and the new secret to every node's file. 2. Once every node has logged `reloaded the peer
secrets`, remove the old secret. 3. If the old secret has leaked, also restart the nodes one at a time."
Step 2 removes the old secret's line, so the empty line of step 1 is still there. The nodes should then use the new
secret alone, and the restarts of step 3 should leave the cluster serving. The control removes the empty line too.

usage: peer_secret_rotation_leaves_blank_line.py ABREAST [control]"""

import secrets
import sys
import time

from operator_rig import Rig, run, verdict, wait_for


def main() -> None:
    old, new = secrets.token_hex(32), secrets.token_hex(32)
    rig = Rig(sys.argv[1], options=["--peer-secret-file", "{dir}/peer-secret"])
    rig.put("peer-secret", f"{old}\n")
    rig.up()

    rig.put("peer-secret", f"{old}\n\n{new}\n")
    if not wait_for(lambda: all("reloaded the peer secrets" in rig.text(f"n{i}.log") for i in range(3)), 10):
        verdict(2, "step 1 was not picked up")

    rig.put("peer-secret", f"{new}\n" if "control" in sys.argv else f"\n{new}\n")
    time.sleep(4)
    troubles = rig.report(0)["troubles"]
    print("after step 2:", troubles[:1])

    rig.stop(2)
    rig.start(2)
    has_rejoined = bool(wait_for(lambda: rig.is_ready(2), 15))
    if troubles or not has_rejoined:
        verdict(
            1,
            f"step 2 was refused on {len(troubles)} nodes, so the old secret stays valid; "
            f"restarted node rejoined: {has_rejoined}",
        )
    verdict(0, "the new secret is in use, and the restarted node rejoined")


run(main)
