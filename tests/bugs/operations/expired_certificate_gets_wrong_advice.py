"""The nodes' certificates have expired, and a backup that was paused cannot connect again. `status` says to restart it.

docs/runbooks.md: put a good file in place, and "do not restart the node first". It would not start again.
In the control the certificates have not expired.

usage: expired_certificate_gets_wrong_advice.py ABREAST [control]"""

import signal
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
    rig.p[2].send_signal(signal.SIGSTOP)
    time.sleep(12)
    rig.p[2].send_signal(signal.SIGCONT)
    time.sleep(5)
    troubles = [trouble for node in range(3) for trouble in rig.report(node)["troubles"]]
    advice = [trouble for trouble in troubles if "restart" in trouble]
    verdict(bool(advice), f"of {len(troubles)} troubles, these advise a restart: {advice}")


run(main)
