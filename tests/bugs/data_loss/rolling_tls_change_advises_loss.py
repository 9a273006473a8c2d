#!/usr/bin/env python3
# case: B146 mended -- authority
# case: B146 mended -- on
# case: B146 mended -- off
"""Four nodes are restarted one at a time, with certificates of a new authority, or with TLS between peers turned on or off. The two that have been
restarted take the other two for gone, though those go on serving. Their `status` advises accepting the loss, and that gives up what has been written since.
Should: `status` says that the others run, no loss is accepted, and once all have been restarted every write is there. Needs openssl.
usage: rolling_tls_change_advises_loss.py ABREAST authority|on|off   (exit 1: the bug shows)"""

from rewind import *

folder = tempfile.TemporaryDirectory()


def tls_options(authority):
    def make(name, *more):
        paths = ["-keyout", f"{folder.name}/{name}.key", "-out", f"{folder.name}/{name}.pem"]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", *paths, *more], check=True, capture_output=True)
        return paths[1], paths[3]

    ca_key, ca = make(authority)
    key, cert = make(f"{authority}-node", "-CA", ca, "-CAkey", ca_key, "-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1")
    return ["--tls=peers", "--tls-cert", cert, "--tls-key", key, "--tls-ca", ca]


def restart(cl, *nodes):
    for i in nodes:
        cl.p[i].terminate()
        cl.p[i].wait()
        cl.start(i)


def shows():
    os.environ["ABREAST_PEER_SECRET"] = "old" * 8
    cl = Cluster(sys.argv[1], 27500, n=4, extra=[] if sys.argv[2] == "on" else tls_options("old"))
    assert cl.ready() == 0
    save(cl, "before")
    cl.extra = [] if sys.argv[2] == "off" else tls_options("new")
    restart(cl, 3, 2)
    wait_for_sync_set(cl, 0, 1)
    save(cl, "between")
    end = time.time() + 30
    while not any(it in cl.cli("status", 2)[1] for it in ("accept the loss", "another peer")):
        assert time.time() < end
    time.sleep(1)
    print(status := cl.cli("status", 2)[1])
    # The command line asks for this only if `status` offers it.
    print("ACCEPT-LOSS:", cl.conn(2, 30)("ABREAST", "ACCEPT-LOSS"))
    restart(cl, 1, 0)
    value = served(cl, 30)
    print("served:", value)
    assert value
    return value != b"between" or "accept the loss" in status


judge(shows)
