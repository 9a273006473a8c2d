# case: B595 mended
"""Errors such as `NOGROUP` replace the bytes of a name that is not UTF-8, and so name another key than the client's.

With `control` the name is UTF-8.

usage: errors_replace_bytes.py ABREAST [control]
"""

from cluster import Cluster, enc
from scenes import main

REQUESTS = [
    b"XPENDING NAME group",
    b"XREADGROUP GROUP NAME ann STREAMS stream >",
    b"XINFO CONSUMERS stream NAME",
    b"XCLAIM stream group ann 0 1-1 NAME",
    b"EXPIRE stream 1 NAME",
    b"EVAL return(redis.call('xpending',KEYS[1],'group')) 1 NAME",
]


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    client, name = cluster.conn(cluster.ready()), "café".encode("utf-8" if is_control else "latin-1")
    assert client("XGROUP", "CREATE", "stream", "group", 0, "MKSTREAM") == "OK"
    client.s.sendall(b"".join(enc(request.replace(b"NAME", name).split()) for request in REQUESTS))
    wrong = [error for _ in REQUESTS if name not in (error := client.f.readline())]
    return wrong, f"these errors do not quote {name!r}: {wrong}"


main(scene)
