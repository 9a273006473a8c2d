# case: B651 mended alone
"""A write is refused as "overloaded" at once, and not after 3 s, because a script on its connection was once held back.

A get-or-set script has written once, and now only reads. The disks' syncs stall for a moment under load. The script is
held back for 0.1 s as a write, and then answered as a read. The connection's note of when it was first held back is
cleared only by a write, so it stays. 4 s later the syncs stall for a moment again. A SET on that connection should
wait and succeed, as that of another connection does. It is refused at once.

With `control` the connection sends GET in place of the script.

usage: old_hold_refuses_write.py ABREAST [control]
"""

import os
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster, enc
from scenes import NoScene, main
from shim import STALLING_SYNC, Shim

GET_OR_SET = ("EVAL", "return redis.call('GET', KEYS[1]) or redis.call('SET', KEYS[1], 'value')", 1, "key")
LOAD = [("SET", f"other{i}", os.urandom(100_000)) for i in range(60)]


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    @contextmanager
    def brief_overload() -> Iterator[None]:
        os.mkdir(f"{folder}/stall")
        threads = [threading.Thread(target=cl.conn(primary).pipe, args=[LOAD], daemon=True) for _ in range(8)]
        threads.append(threading.Timer(1, os.rmdir, [f"{folder}/stall"]))
        for thread in threads:
            thread.start()
        time.sleep(0.6)
        yield
        for thread in threads:
            thread.join()

    with tempfile.TemporaryDirectory() as folder:
        with Shim(STALLING_SYNC, FLAG=f'"{folder}/stall"').preloaded():
            cl = Cluster(binary, 27340, n=3)
        primary = cl.ready()
        client, other = cl.conn(primary), cl.conn(primary)
        assert client(*GET_OR_SET) == "OK"
        with brief_overload():
            sent = time.monotonic()
            assert client(*(("GET", "key") if is_control else GET_OR_SET)) == b"value"
            if not is_control and time.monotonic() - sent < 0.09:
                raise NoScene("the script was not held back")
        time.sleep(4)
        with brief_overload():
            other.s.sendall(enc(["SET", "theirs", 1]))
            sent, reply = time.monotonic(), client("SET", "mine", 1)
            waited = time.monotonic() - sent
        if (theirs := other.read()) != "OK":
            raise NoScene(f"the other connection got {theirs}")
        return reply != "OK", f"after {waited:.3f} s the SET got {reply!r}; another connection's got OK"


main(scene)
