#!/usr/bin/env python3
# case: B265 mended
"""An import follows Redis into an empty cluster. A client writes a key to the cluster, and Redis runs FLUSHALL.
Should: the key stays, as it does if it was written before the import began.
usage: followed_flush_deletes_own_keys.py ABREAST   (exit 1: the bug shows)"""

import atexit
import subprocess
import sys

from cluster import Cluster, Conn

PORT, REDIS_PORT = 17100, 17150


def start(command: list[str], ready: str) -> subprocess.Popen[str]:
    """Starts a program, and waits until it prints `ready`."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    atexit.register(process.kill)
    if not any(ready in line for line in process.stdout or ()):
        sys.exit(2)
    return process


def main() -> int:
    cluster = Cluster(sys.argv[1], PORT, n=2)
    primary = cluster.primary()
    start(["redis-server", "--port", str(REDIS_PORT), "--dir", cluster.dir, "--save", ""], "Ready to accept")
    addresses = [f"redis://127.0.0.1:{REDIS_PORT}", f"127.0.0.1:{PORT + primary}"]
    importer = start([sys.argv[1], "import", *addresses, "--follow"], "following")
    client, source = cluster.conn(primary), Conn(REDIS_PORT)
    if client("INCR", "ours") != 1 or source("INCR", "theirs") != 1:
        return 2
    source("FLUSHALL")
    # It applies the source's last writes before it ends.
    importer.terminate()
    importer.communicate(timeout=60)
    is_kept = client("EXISTS", "ours") == 1
    print(f"the cluster's own key is kept: {is_kept}")
    return int(not is_kept)


sys.exit(main())
