# case: B445 mended
"""Without TLS between peers, a `tls-ca` file that has gone or is empty now blocks renewals and starts.

security.md: a node picks up a renewed certificate "within about two seconds". With `--tls=clients,http` the node makes
no use of `tls-ca`, which is in its configuration for the sake of the commands.

The operator moves to a public authority: deletes the private one's file, which nothing needs now, and installs
the new certificate. With `control` the old file stays.
"""

import os
import sys

from operator_rig import Certificates, Rig, run, verdict, wait_for


def main() -> None:
    files = ["--tls-cert", "{dir}/node.pem", "--tls-key", "{dir}/node.key", "--tls-ca", "{dir}/private.pem"]
    rig = Rig(os.path.abspath(sys.argv[1]), n=2, options=["--tls=clients,http", *files])
    certificates = Certificates(rig.dir)
    for name, authority in ("node", "private"), ("renewed", "public"):
        certificates.authority(authority)
        certificates.issue(name, authority)
    rig.authority = f"{rig.dir}/private.pem"
    rig.up()
    if "control" not in sys.argv[2:]:
        os.unlink(rig.authority)
    for kind in "pem", "key":
        rig.put(f"node.{kind}", rig.text(f"renewed.{kind}"))
    rig.authority = f"{rig.dir}/public.pem"
    if wait_for(lambda: rig.is_ready(0), 10):
        verdict(0, "ok: the node shows the new certificate")
    verdict(1, "BUG: the node still shows the old certificate: " + rig.log(0, 1))


run(main)
