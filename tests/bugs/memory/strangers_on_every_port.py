#!/usr/bin/env python3
# case: B59 mended -- tls
# case: B61 mended -- plain 1024
"""Callers with no password flood a backup's client, Sentinel, HTTP and peer ports, each call from a new address,
in one manner after another. Meanwhile users sign in, a balancer checks, and during the last flood the primary dies.
Should: the node stays within its memory and its descriptors, every user and check is answered, and writes resume within seconds.
And with no flood, thousands of users who are all in mid-handshake at once are all kept.
usage: strangers_on_every_port.py ABREAST plain|tls [DESCRIPTORS]   (exit 1: the bug shows). Needs openssl.
With FLOOD_FROM=127.0.0.1 the strangers call from the users' own address, which needs processors to spare (docs/operate/security.md)."""

from cluster import *
import collections, contextlib, multiprocessing, resource, ssl, struct

IS_TLS, DESCRIPTORS = sys.argv[2] == "tls", int(sys.argv[3]) if len(sys.argv) > 3 else None
BASE, PEER, SENTINEL, HTTP = 26900, 26910, 26920, 26930
RATE, HELD, SECONDS, BURST = 2000, 4000, 3, 5000
PASSWORD, ALLOWED, ESTABLISHED = "a-long-password", 1.1 * 64 + 200, 1
TRUSTING = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TRUSTING.check_hostname, TRUSTING.verify_mode = False, ssl.CERT_NONE


def client_hello():
    said = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        TRUSTING.wrap_bio(ssl.MemoryBIO(), said).do_handshake()
    return said.read()


def opening(port):
    """A good beginning, which is left unfinished."""
    if IS_TLS:
        return client_hello()
    if port >= HTTP:
        return b"GET /health HTTP/1.1\r\nHost: a"
    return struct.pack("<III", 900, 0, 0) + bytes(40) if PEER <= port < SENTINEL else b"PING\r\n*2\r\n$4\r\nAUTH\r\n$9000\r\n"


def much(port):
    return b"\x16\x03\x01\x3e\x80\x01\x00\xfd\xe8" + bytes(15_996) + (b"\x16\x03\x01\x3e\x80" + bytes(16_000)) * 3 if IS_TLS else b"PING\r\n" * 10_000


# What a stranger sends at once, and what it sends a byte at a time.
MANNERS = {
    "silent": lambda port: (b"", b""),
    "dribbling": lambda port: (b"", opening(port)),
    "wordy": lambda port: (much(port), b""),
    "half a handshake": lambda port: (opening(port), b""),
}


def flood(port, manner, seconds):
    (first, slowly), calls, began = MANNERS[manner](port), collections.deque(), time.time()
    for count in range(RATE * seconds):
        with contextlib.suppress(OSError):
            s = socket.socket()
            s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            s.setblocking(False)
            calls.append(s)
            s.bind((os.environ.get("FLOOD_FROM", f"127.{1 + port % 100}.{count // 250}.{1 + count % 250}"), 0))
            s.connect_ex(("127.0.0.1", port))
            s.send(first)
        for step, byte in enumerate(slowly[: min(4, len(calls) // 200)]):
            with contextlib.suppress(OSError):
                calls[-1 - 200 * step].send(bytes([byte]))
        if len(calls) > HELD:
            calls.popleft().close()
        time.sleep(max(0, began + count / RATE - time.time()))


def ask(port, request):
    try:
        s = socket.create_connection(("127.0.0.1", port), 2)
        with TRUSTING.wrap_socket(s) if IS_TLS else s as s:
            s.sendall(request)
            said = s.makefile("rb")
            return said.readline() + said.readline()
    except OSError as error:
        return repr(error).encode()


def command(port, *words):
    return ask(port, enc(["AUTH", PASSWORD]) + enc(words)).removeprefix(b"+OK\r\n")


def find_primary(limit):
    end = time.time() + limit
    while time.time() < end:
        for i in range(cl.n):
            if cl.alive(i) and command(BASE + i, "DEL", "probe") == b":0\r\n":
                return i
        time.sleep(0.05)


def burst(port):
    """Every user begins to sign in before any goes on. Says how many are not hung up on."""
    began, hello, kept = time.time(), client_hello() if IS_TLS else b"PING\r\n", 0
    users = [socket.create_connection(("127.0.0.1", port), 10) for _ in range(BURST)]
    for step in (lambda s: s.sendall(hello), lambda s: s.recv(1 << 16)):
        for s in users:
            with contextlib.suppress(OSError):
                step(s)
    for s in users:
        with s:
            kept += s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == ESTABLISHED
    assert kept == BURST or time.time() < began + 10, "this machine is too slow to sign in within the time allowed"
    return kept


class Open(Cluster):
    def start(s, i):
        s.extra = tls + ["--sentinel-listen", f"127.0.0.1:{SENTINEL + i}", "--http-listen", f"127.0.0.1:{HTTP + i}"]
        super().start(i)


def withstand(manner, is_last):
    """Says whether all went well."""
    ports = [base + target for base in (BASE, SENTINEL, HTTP)] + [PEER + i for i in range(cl.n) if i != primary]
    floods = [processes.Process(target=flood, args=(port, manner, SECONDS + 6 * is_last), daemon=True) for port in ports]
    for each in floods:
        each.start()
    end, failures, slowest, descriptors = time.time() + SECONDS, [], 0, 0
    while time.time() < end and cl.alive(target):
        began = time.time()
        said = [command(base + target, "PING") for base in (BASE, SENTINEL)] + [ask(HTTP + target, b"GET /health HTTP/1.0\r\n\r\n")]
        slowest = max(slowest, time.time() - began)
        failures += [answer for answer in said if answer != b"+PONG\r\n" and b" 200 " not in answer]
        descriptors = max(descriptors, len(os.listdir(f"/proc/{cl.p[target].pid}/fd")))
        time.sleep(0.05)
    print(f"{manner}: {len(failures)} unanswered {set(failures) or ''}, at worst {slowest:.2f} s, {descriptors} descriptors, {cl.peak[target]} MiB")
    has_resumed = True
    if is_last:
        cl.kill(primary)
        began = time.time()
        has_resumed = find_primary(5) is not None
        print(f"writes {'resumed' if has_resumed else 'had not resumed'} after {time.time() - began:.1f} s")
    for each in floods:
        each.kill()
        each.join()
    has_room = descriptors < (DESCRIPTORS or most) - 64
    return has_resumed and has_room and not failures and cl.alive(target) and cl.peak[target] <= ALLOWED


try:
    most, processes = resource.getrlimit(resource.RLIMIT_NOFILE)[1], multiprocessing.get_context("fork")
    assert most > 2 * BURST
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    keys = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, keys)
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a -keyout a.key -out a.pem"
    make += " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(make.split(), cwd=keys, check=True, capture_output=True)
    tls = ["--tls", "--tls-cert", f"{keys}/a.pem", "--tls-key", f"{keys}/a.key", "--tls-ca", f"{keys}/a.pem"] * IS_TLS
    os.environ.update(ABREAST_PASSWORD=PASSWORD, ABREAST_PEER_SECRET=os.urandom(16).hex())
    with open(f"{keys}/limited", "w") as script:
        script.write(f'#!/bin/sh\nulimit -n {DESCRIPTORS or most} && exec {os.path.abspath(sys.argv[1])} "$@"\n')
    os.chmod(script.name, 0o700)
    cl = Open(script.name, BASE, n=3)
    primary = find_primary(30)
    target, end = (primary + 1) % cl.n, time.time() + 30
    while any(command(BASE + i, "EXISTS", "probe") != b":0\r\n" for i in range(cl.n)):
        assert time.time() < end, "the backups do not serve"
        time.sleep(0.1)
    assert b" 200 " in ask(HTTP + target, b"GET /health HTTP/1.0\r\n\r\n")
    kept = BURST if DESCRIPTORS else burst(BASE + primary)
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
if not DESCRIPTORS:
    print(f"{kept} of {BURST} users who came at once were kept, in {cl.peak[primary]} MiB")
outcomes = [withstand(manner, manner == list(MANNERS)[-1]) for manner in MANNERS]
sys.exit(0 if all(outcomes) and kept == BURST else 1)
