#!/usr/bin/env python3
# case: B240 mended
"""A restarted backup that is catching up says that it is ready as soon as its lag dips under 2 s, and then refuses reads again.
Here its link carries about twice what is written.
Should: once `/ready` says 200 it goes on serving (P42).
usage: ready_flickers.py ABREAST [SECONDS AWAY]   (exit 1: the bug shows; with 0 seconds it passes)"""

import contextlib, traceback

from cluster import *

HTTP, LINK_RATE = 23390, 12e6


def is_ready():
    try:
        with socket.create_connection(("127.0.0.1", HTTP), 2) as s:
            s.sendall(b"GET /ready HTTP/1.0\r\n\r\n")
            return s.recv(100).split()[1] == b"200"
    except (OSError, IndexError):
        return False


def write(cl, primary):
    """Five photos a second, of 1 MB each."""
    conn = cl.conn(primary)
    with contextlib.suppress(OSError):
        while True:
            conn("SET", "photo", os.urandom(1 << 20))
            time.sleep(0.2)


def relay(source, sink):
    with contextlib.suppress(OSError), sink:
        while data := source.recv(1 << 16):
            sink.sendall(data)
            time.sleep(len(data) / LINK_RATE)


def link(server, port):
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            ends[0].setsockopt(6, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay, args=ends, daemon=True).start()


def main():
    cl = Cluster(sys.argv[1], 23360, n=4, memory="256MiB")
    threading.Thread(target=write, args=(cl, cl.ready()), daemon=True).start()
    public, private = cl.base + 13, cl.base + 23
    line = [word.replace(f":{public}", f":{private}") for word in cl.p[3].args] + ["--http-listen", f"127.0.0.1:{HTTP}"]
    cl.kill(3)
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", public)), private), daemon=True).start()
    for attempt in range(1, 4):
        cl.kill(3)
        time.sleep(float(sys.argv[2]) if sys.argv[2:] else 5)
        cl.p[3] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        began = time.time()
        while not is_ready():
            assert time.time() < began + 40, "it never became ready"
            time.sleep(0.005)
        ready, reader, refusals = time.time(), cl.conn(3), []
        while time.time() < ready + 2:
            if isinstance(reply := reader("EXISTS", "photo"), Err):
                refusals.append(time.time() - ready)
                error = reply
            time.sleep(0.005)
        print(f"restart {attempt}: ready after {ready - began:.1f} s, and then {len(refusals)} reads were refused")
        if refusals:
            print(f"from {refusals[0]:.2f} to {refusals[-1]:.2f} s after /ready said 200: {error}")
            return 1
    return 0


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
