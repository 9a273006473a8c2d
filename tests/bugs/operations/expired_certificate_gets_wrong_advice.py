# case: B500 mended
"""The nodes' certificates have expired, and a backup that was paused cannot connect again. `status` says to restart it.

docs/operate/runbooks.md: put a good file in place, and "do not restart the node first". It would not start again.
In the control the certificates have not expired. It needs nft.

usage: expired_certificate_gets_wrong_advice.py ABREAST [control]"""

import signal
import subprocess
import sys
import time

from operator_rig import BASE, Certificates, Rig, run, verdict

REFUSED = "TLS setup"
RESET_PEERS = f"""table inet cut {{ chain out {{
    type filter hook output priority 0
    tcp dport {BASE + 10}-{BASE + 12} reject with tcp reset
}}; }}"""


def all_troubles(rig: Rig) -> list[str]:
    return [trouble for node in range(3) for trouble in rig.report(node)["troubles"]]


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
    troubles = all_troubles(rig)
    end = time.monotonic() + 150
    while "control" not in sys.argv and not any(REFUSED in trouble for trouble in troubles):
        if time.monotonic() > end:
            verdict(2, "no handshake was refused")
        # A connection may outlast the pause, and some are made again without a refusal.
        subprocess.run(["nft", "-f", "-"], input=RESET_PEERS, text=True, check=True)
        time.sleep(1)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        time.sleep(4)
        troubles += all_troubles(rig)
    advice = [trouble for trouble in troubles if "restart" in trouble]
    verdict(bool(advice), f"of {len(troubles)} troubles, these advise a restart: {advice}")


run(main)
