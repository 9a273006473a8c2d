#!/usr/bin/env python3
# case: B250 mended
"""An import copies database 0, and reports success though the source has more.
Should: each thing is either usable at the target, or is named and makes the script fail. The rest is copied.
usage: SCRIPT ABREAST   (exit 1: the bug shows). Needs redis-server."""

import atexit
import os
import subprocess
import sys
import time

from cluster import Cluster, Conn
from rewind import judge

REDIS_PORT = 7490
LIBRARY = "#!lua name=greetings\nredis.register_function('hello', function() return 7 end)"
# What the script must name, the requests that make it, and those that use it, with the last one's answer.
THINGS: list[tuple[str, list[list[str]], list[list[str]], object]] = [
    ("database 1", [["SELECT", "1"], ["SET", "session", "ann"]], [["SELECT", "1"], ["GET", "session"]], b"ann"),
    ("views", [["PFADD", "views", "ann"]], [["PFCOUNT", "views"]], 1),
    ("events", [["XADD", "events", "*", "a", "1"]], [["XLEN", "events"]], 1),
    ("greetings", [["FUNCTION", "LOAD", LIBRARY]], [["FCALL", "hello", "0"]], 7),
]


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2, memory="256MiB")
    target = cluster.base + cluster.ready()
    options = ["--bind", "127.0.0.1", "--port", str(REDIS_PORT), "--save", "", "--dir", cluster.dir]
    options += ["--repl-diskless-sync-delay", "0"]
    socket = f"{cluster.dir}/redis.sock"
    redis = subprocess.Popen(["redis-server", *options, "--unixsocket", socket], stdout=subprocess.DEVNULL)
    atexit.register(redis.kill)
    while not os.path.exists(socket):
        assert redis.poll() is None
        time.sleep(0.02)
    is_wrong = False
    for name, make, use, answer in THINGS:
        Conn(target)("FLUSHALL")
        plain = [["SET", f"photo:{number}", "x"] for number in range(50)]
        Conn(REDIS_PORT).pipe([["FLUSHALL"], *plain, *make])
        assert Conn(REDIS_PORT).pipe(use)[-1] == answer
        command = [sys.argv[1], "import", f"redis://127.0.0.1:{REDIS_PORT}", f"127.0.0.1:{target}"]
        copy = subprocess.run(command, capture_output=True, text=True, check=False)
        is_usable = Conn(target).pipe(use)[-1] == answer
        is_honest = copy.returncode == 0 if is_usable else copy.returncode == 1 and name in copy.stderr
        copied = Conn(target)("EXISTS", *(request[1] for request in plain))
        print(f"{name}: usable {is_usable}, exit {copy.returncode}, {copied} plain keys, {copy.stderr!r}")
        is_wrong |= not is_honest or copied != len(plain) or "Traceback" in copy.stderr
    return is_wrong


judge(shows)
