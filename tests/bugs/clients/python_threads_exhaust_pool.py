#!/usr/bin/env python3
# case: B231 mended
"""A `Cluster` of the Python package is for all of a process's threads, but redis-py 8 allows 100 connections to a pool.
While 100 threads wait for the primary, any other is told that the cluster is `Unavailable`.
Should: it gets a connection of its own.
usage: SCRIPT ABREAST   (exit 1: the bug shows). Needs redis-py, and clients/python, on PYTHONPATH."""

import contextlib, re

import abreast
from rewind import *


def shows():
    cl = Cluster(sys.argv[1], 7400, n=2)
    primary = cl.ready()
    c, cluster = cl.conn(primary), abreast.Cluster([f"127.0.0.1:{cl.base + primary}"], timeout=3, catch_up=60, socket_timeout=90)
    cluster.session().set("k", 1)

    def wait():
        with contextlib.suppress(Exception):
            cluster.session(1 << 60).block().get("k").execute(on_primary=True)

    for _ in range(120):
        threading.Thread(target=wait, daemon=True).start()
    end = time.time() + 15
    while int(re.search(rb"connected_clients:(\d+)", c("INFO"))[1]) <= 100:
        assert time.time() < end
        time.sleep(0.05)
    time.sleep(0.5)
    try:
        cluster.session().set("k", 2)
    except abreast.Unavailable as error:
        print("Unavailable:", error)
        assert "Too many connections" in str(error) or c("SET", "k", 3) == "OK"
        return True
    return False


judge(shows)
