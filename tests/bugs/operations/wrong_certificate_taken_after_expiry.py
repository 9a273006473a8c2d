#!/usr/bin/env python3
# case: B392 mended
"""The nodes' certificates have expired, and are replaced by ones that name the wrong host.

docs/operate/security.md: a node rejects, "with TLS between peers, a certificate that no longer names the node's peer
host"; `status` and the log say why. So `status` should not be clear while such certificates prevent a failover.
In the control the old certificates have not yet expired.

usage: wrong_certificate_taken_after_expiry.py ABREAST [control]"""

import sys
import time

from operator_rig import Certificates, Rig, run, verdict


def main() -> None:
    tls = ["--tls=peers", "--tls-cert", "{dir}/node.pem", "--tls-key", "{dir}/node.key", "--tls-ca", "{dir}/ca.pem"]
    rig = Rig(sys.argv[1], options=tls)
    certificates = Certificates(rig.dir)
    certificates.authority("ca")
    certificates.issue("node", "ca", left=Certificates.YEAR if "control" in sys.argv else 10)
    rig.up()
    time.sleep(12)
    certificates.issue("node", "ca", names="DNS:elsewhere.example")
    time.sleep(5)
    if troubles := rig.report(0)["troubles"]:
        verdict(0, f"status says: {troubles[0]}")
    rig.kill(0)
    verdict(
        rig.primary(15) is None, f"status had no trouble; 15 s after the primary died, the primary is {rig.primary(0)}"
    )


run(main)
