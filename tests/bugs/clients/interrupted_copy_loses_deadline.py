#!/usr/bin/env python3
"""scripts/copy-keys.py sends a key's deadline only after its contents. If the copy is cut short in between, and the key expires
at the source before the copy is run again, it lasts for ever at the target.
Should: wherever the copy is cut, a key that is at the target has its deadline.
usage: SCRIPT ABREAST   (exit 1: the bug shows). Needs redis-py."""

import itertools

from rewind import *
from paths import ROOT

SCRIPT, PROXY = f"{ROOT}/scripts/copy-keys.py", 7490


def copy(source, target, limit):
    """Whether a copy succeeds if the target's connection is cut after `limit` requests."""
    with socket.create_server(("127.0.0.1", PROXY)) as listener:
        listener.settimeout(20)
        urls = [f"redis://127.0.0.1:{port}" for port in (source, PROXY)]
        script = subprocess.Popen([sys.executable, SCRIPT, *urls], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        near, far = Conn.__new__(Conn), Conn(target)
        with listener.accept()[0] as caller, caller.makefile("rb") as near.f:
            for _ in range(limit):
                if not near.f.peek(1):
                    break
                request = near.read()
                far.s.sendall(enc(request))
                # No reply here has a bulk string, so each is one line, and one more for each element.
                reply = far.f.readline()
                reply += b"".join(far.f.readline() for _ in range(int(reply[1:]) if reply[:1] == b"*" else 0))
                caller.sendall(reply)
    return script.wait(20) == 0


def shows():
    clusters = [Cluster(sys.argv[1], base, n=2) for base in (7400, 7440)]
    ports = [cl.base + cl.ready() for cl in clusters]
    old, new = map(Conn, ports)
    for _ in range(200):  # Nodes that have just started may refuse deadlines.
        if all(c("SET", "k", 1, "EX", 3600) == "OK" for c in (old, new)):
            break
        time.sleep(0.05)
    immortal = []
    for write in ["SET", "k", "v"], ["RPUSH", "k", *range(600)]:
        for limit in itertools.count(1):
            assert limit < 30
            new("DEL", "k")
            old.pipe([["DEL", "k"], write, ["EXPIRE", "k", 3600]])
            deadline = old("PEXPIRETIME", "k")
            assert deadline > 0
            if copy(*ports, limit):
                assert new("PEXPIRETIME", "k") == deadline
                break
            if new("PEXPIRETIME", "k") == -1:
                assert old("PEXPIRE", "k", 0) == 1
                subprocess.run([sys.executable, SCRIPT, *(f"redis://127.0.0.1:{port}" for port in ports)], check=True)
                print(f"{write[0]}, cut after {limit} requests and run again: TTL {old('TTL', 'k')} at the source, {new('TTL', 'k')} at the target")
                immortal.append(new("TTL", "k") == -1)
    return any(immortal)


judge(shows)
