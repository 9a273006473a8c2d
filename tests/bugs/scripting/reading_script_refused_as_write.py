# case: B627 mended
"""A get-or-set script has written once, and from then on finds its key and only reads. The disks' syncs stall under
load, so writes are held back. GET is answered at once. The script waits 3 s, and is refused as a write.
Should: it is answered like any other read. With `control` the key is set by SET, so the script has never written.
usage: reading_script_refused_as_write.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib
import os
import tempfile
import threading
import time

from cluster import Cluster
from scenes import main
from shim import STALLING_SYNC, Shim

GET_OR_SET = ("EVAL", "return redis.call('GET', KEYS[1]) or redis.call('SET', KEYS[1], 'value')", 1, "key")


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    def load() -> None:
        with contextlib.suppress(OSError):
            cl.conn(primary).pipe([("SET", f"other{i}", os.urandom(100_000)) for i in range(200)])

    with tempfile.TemporaryDirectory() as folder:
        with Shim(STALLING_SYNC, FLAG=f'"{folder}/stall"').preloaded():
            cl = Cluster(binary, 27340, n=3)
        primary = cl.ready()
        client = cl.conn(primary)
        assert client(*(("SET", "key", "value") if is_control else GET_OR_SET)) == "OK"
        assert client(*GET_OR_SET) == b"value"
        os.mkdir(f"{folder}/stall")
        for _ in range(8):
            threading.Thread(target=load, daemon=True).start()
        time.sleep(2)
        throttle = [line for line in client("INFO").decode().splitlines() if line.startswith("throttled_by")]
        assert client("GET", "key") == b"value"
        sent, reply = time.monotonic(), client(*GET_OR_SET)
        return reply != b"value", f"{throttle}: after {time.monotonic() - sent:.1f} s the script got {reply!r}"


main(scene)
