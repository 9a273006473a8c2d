#!/usr/bin/env python3
# case: B391 mended
"""The authority that signed the nodes' certificates is about to expire. --tls-ca also has its successor, as it does
from step 1 of "Rotating the authority" until step 3.

docs/operate/security.md: "`status` and the log warn 30 days before a certificate or an authority expires.
`abreast_certificate_expiring` is then 1, and `abreast_certificate_expiry_seconds` always has the Unix time."
In the control --tls-ca has only the expiring authority.

usage: expiring_authority_gives_no_warning.py ABREAST [control]"""

import json
import ssl
import sys
import time

from operator_rig import Certificates, Rig, run, verdict


def main() -> None:
    tls = ["--tls", "--tls-cert", "{dir}/node.pem", "--tls-key", "{dir}/node.key", "--tls-ca", "{dir}/ca.pem"]
    rig = Rig(sys.argv[1], n=2, options=tls)
    certificates, expiry = Certificates(rig.dir), time.time() + 15
    certificates.authority("old", age=Certificates.YEAR, left=15)
    certificates.authority("new")
    certificates.issue("node", "old")
    rig.put("ca.pem", rig.text("old.pem") + ("" if "control" in sys.argv else rig.text("new.pem")))
    rig.authority = f"{rig.dir}/ca.pem"
    rig.up()
    time.sleep(2)
    operator, metrics = rig.conn(0), rig.metrics(0)
    time.sleep(max(0, expiry + 2 - time.time()))
    troubles = json.loads(operator("ABREAST", "STATUS"))["troubles"]
    try:
        client = rig.conn(0)("PING")
    except ssl.SSLCertVerificationError as error:
        client = error.verify_message
    days = (metrics["certificate_expiry_seconds"] - time.time()) / 86400
    verdict(
        not troubles or not metrics["certificate_expiring"],
        f"a new client gets '{client}'; status has {len(troubles)} troubles; "
        f"certificate_expiring was {metrics['certificate_expiring']:.0f}, with {days:.0f} days left",
    )


run(main)
