# case: B655 mended
"""No cut-over from a replica succeeds while Sentinels watch its master, if that master cannot be asked.

The import follows a Redis replica, with a user that only the replica has. Nobody writes, and the copy is whole.
Each of three Sentinels publishes its hello on the master every 2 s, and Redis replicates that. Since B605's fix, the
cut-over wants the replica's offset to stand still for a second, which it never does. It exits with 1, and says that
the master "is still sending writes". So does each further run.

With no proof the cut-over must be refused for that reason. With a marker it must succeed, though hellos follow it.

usage: sentinels_block_cut_over.py ABREAST [control]     (the control has no Sentinels)
"""

import atexit
import subprocess
import time
from pathlib import Path

from cluster import Conn
from moving_rig import (
    IS_CONTROL,
    Import,
    Redis,
    cut_over_by_marker,
    expect_refusal,
    new_cluster,
    no_scene,
    verdict,
    wait_for,
)

REPLICA_PORT, SENTINEL_PORTS = 17151, (17160, 17161, 17162)

_, client = new_cluster(n=2)
master = Redis(options=["--repl-ping-replica-period", "2"])
replica = Redis(port=REPLICA_PORT, options=["--replicaof", "127.0.0.1", str(master.port)])
replica("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", "+info")
master("SET", "first", 1)
if not wait_for(lambda: master("WAIT", 1, 100) == 1):
    no_scene("the replica has no link")
master("CONFIG", "SET", "min-replicas-to-write", 99)
if not IS_CONTROL:
    for port in SENTINEL_PORTS:
        file = Path(master.dir, f"sentinel{port}.conf")
        file.write_text(f"port {port}\nbind 127.0.0.1\nsentinel monitor old 127.0.0.1 {master.port} 2\n")
        atexit.register(subprocess.Popen(["redis-server", file, "--sentinel"], stdout=subprocess.DEVNULL).kill)
        time.sleep(0.68)  # Sentinels on separate machines are not in step.
    if not wait_for(lambda: len(Conn(SENTINEL_PORTS[0])("SENTINEL", "SENTINELS", "old")) == 2):
        no_scene("the Sentinels have not met")

url = f"redis://mover:secret@127.0.0.1:{REPLICA_PORT}"
importer = Import(url, "--follow")
if not importer.follows() or client("GET", "first") != b"1":
    no_scene(f"the import does not follow: {importer.output}")
if "the cut-over will exit with 1" not in importer.output:
    verdict(True, "the import does not say in good time that it needs a marker")
expect_refusal(importer)
cut_over_by_marker(url, master, client, pause=0 if IS_CONTROL else 2.5)
