# case: B598 mended
"""The first block of `import --flush` arrives late, after the import has ended, and empties the cluster again.

That block is `IMPORT BEGIN name 0 ""`, FLUSHALL, FUNCTION FLUSH and so on. Its connection stalls, so after 15 s the
importer sends it again on another, copies everything, deletes its marks, and exits with 0. The application starts.
Lane 0's mark is now "" again, so when TCP delivers the first copy after all, it is in turn, and runs a second time.

usage: late_block_flushes_again.py ABREAST [control]     (the control never delivers the stalled bytes)
"""

import contextlib
import socket
import threading
import time

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict
from proxy import start_proxy, until

PROXY_PORT = 17140
is_held, may_deliver, is_delivered = threading.Event(), threading.Event(), threading.Event()


def stall_first_flush(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"FLUSHALL" in data and not is_held.is_set():
                is_held.set()
                may_deliver.wait()
                sink.sendall(b"" if IS_CONTROL else data)
                is_delivered.set()
            else:
                sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


cluster, client = new_cluster()
start_proxy(PROXY_PORT, CLUSTER_PORT + cluster.primary(), stall_first_flush, until(lambda: False))
redis = Redis()
redis.pipe([("SET", f"copied:{i}", i) for i in range(1000)])
client("SET", "rehearsal", 1)

importer = Import(redis.url, "--flush", port=PROXY_PORT)
code = importer.wait()
importer.show()
if code != 0 or not is_held.is_set() or client("DBSIZE") != 1000:
    no_scene(f"the import exited with {code}")
if client.pipe([("SET", f"order:{i}", i) for i in range(100)]) != ["OK"] * 100:
    no_scene("the application cannot write")
before = sorted(client("KEYS", "*"))

may_deliver.set()
if not is_delivered.wait(10):
    no_scene("the node has closed the stalled connection")
time.sleep(2)
after = sorted(client("KEYS", "*"))
verdict(after != before, f"the import exited with 0; of 1000 copied and 100 later keys, {len(after)} are left")
