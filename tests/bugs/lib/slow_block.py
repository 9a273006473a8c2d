"""Stages a slow write that holds its keys against others, as it does only once it has lost a run."""

import contextlib
import threading
import time


def slow_lock_holder(cl, p, key, seconds, first=()):
    """Sends a block that runs the commands `first`, and then works on `key` for `seconds`. Returns its thread once it keeps
    a read of `key` or a FLUSHALL waiting, or else has ended. Everything is deleted meanwhile. The nodes should have no limit on CPU time."""

    def block(repeats, first=()):
        work = [["SADD", key, *range(100_000)]] + [["SINTERCARD", 2, key, key]] * repeats
        return [["MULTI"], *first, *work, ["EXEC"]]

    def timed(repeats):
        c("DEL", key)
        began = time.time()
        c.pipe(block(repeats))
        return time.time() - began

    def send(commands):
        with contextlib.suppress(OSError):
            cl.conn(p, 300).pipe(commands)

    c, repeats = cl.conn(p, 300), 20
    while (took := timed(repeats)) < seconds / 4:
        repeats *= 2
    c("DEL", key)
    slow = threading.Thread(target=send, args=(block(int(repeats * seconds / took), first),), daemon=True)
    slow.start()
    probe = cl.conn(p, 1)
    try:
        while slow.is_alive():
            probe("SCARD", key)
            probe("FLUSHALL")
            for _ in range(20):
                time.sleep(0.05)
                probe("SCARD", key)
    except TimeoutError:
        pass
    return slow
