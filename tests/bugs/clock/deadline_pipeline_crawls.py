#!/usr/bin/env python3
# case: B242 mended
# case: B242 mended -- tls refused
# case: B242 mended -- tls
"""The backups are 40 ms away, there and back, and nothing is wrong. One connection pipelines 300 values of 30 kB with a time to live.
The node read only 64 KiB for each check of the clock, which takes over 5.5 s. Should: a pipeline shares checks.
tls:     the client speaks TLS. Needs openssl.
refused: the client says `CLIENT MAX-DELAY 2000`, and the idle node refused most of it as fallen behind. Should: nothing is refused.
A stall of the machine could look the same, so the bug must show three times, and never without the time to live. Needs gcc.
usage: deadline_pipeline_crawls.py ABREAST [tls] [refused]   (exit 1: the bug shows)"""

from links import *
import ssl

IS_TLS, MAX_DELAY = "tls" in sys.argv, 2000 if "refused" in sys.argv else 0


class Secured(Linked):
    def start(s, i):
        if not s.extra:
            make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a -keyout a.key -out a.pem"
            subprocess.run(make.split(), cwd=s.dir, check=True, capture_output=True)
            s.extra = ["--tls=clients", "--tls-cert", f"{s.dir}/a.pem", "--tls-key", f"{s.dir}/a.key"]
        super().start(i)

    def conn(s, i, timeout=20):
        c, trusting = super().conn(i, timeout), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        c.s = trusting.wrap_socket(c.s)
        c.f = c.s.makefile("rb")
        return c


def shows(c, more):
    assert c("CLIENT", "MAX-DELAY", MAX_DELAY) == "OK"
    began = time.monotonic()
    replies = c.pipe([["SET", f"thumbnail:{n}", bytes(30_000), *more] for n in range(300)])
    took, refusals = time.monotonic() - began, [reply for reply in replies if reply != "OK"]
    print(f"{more}: {took:.2f} s, {len(refusals)} refused", *set(refusals))
    assert all(MAX_DELAY and "behind" in reply for reply in refusals)
    assert more or took < 1.5 and not refusals, "the machine is too slow"
    return bool(refusals) if MAX_DELAY else took > 5


def main():
    cl = (Secured if IS_TLS else Linked)(sys.argv[1])
    primary = cl.ready()
    slow_down([(a, b) for a in range(3) for b in range(3)], 0.02)
    for _ in range(3):
        if not shows(cl.conn(primary, 60), ["EX", 600]):
            return 0
        shows(cl.conn(primary, 60), [])
    return 1


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
