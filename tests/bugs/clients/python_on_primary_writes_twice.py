#!/usr/bin/env python3
# case: B197 mended
"""The Python package looks up a command's flags by the whole first argument, which redis-py splits into words. So it takes "INCR views" for no write,
adds `ROLE` to a block that is `on_primary`, and sends the block again if that does not say `master`, though it has run.
Should: one call adds one at most.
usage: SCRIPT ABREAST [control]   (exit 1: the bug shows; needs redis-py and the package). With `control` the name is an argument by itself."""

from rewind import *
import abreast, redis


def shows():
    cl = Cluster(sys.argv[1], 7400, memory="256MiB")
    c = cl.conn(cl.ready())
    for n in range(20):
        c("SADD", "likes", *range(n * 10_000, n * 10_000 + 10_000))
    session = abreast.Cluster([f"127.0.0.1:{7400 + i}" for i in range(3)], socket_timeout=20).session()

    def add_one(key, counts):
        block = session.block().execute_command(*(("INCR", key) if "control" in sys.argv else (f"INCR {key}",)))
        for _ in range(counts):  # So that the block takes a while.
            block.sintercard(2, ["likes", "likes"])
        began = time.time()
        return block.execute(on_primary=True).value[0], time.time() - began

    add_one("warm", 1)
    counts = int(1.5 / add_one("warm", 4)[1] * 4) + 1
    is_shown = False
    for n in range(3):
        primary = cl.ready()
        backups = [cl.p[i] for i in range(3) if i != primary]
        signal_all = lambda number: [backup.send_signal(number) for backup in backups]
        threading.Timer(0.2, signal_all, [signal.SIGSTOP]).start()
        (thaw := threading.Timer(3, signal_all, [signal.SIGCONT])).start()
        try:
            answer = add_one(f"views{n}", counts)[0]
        except redis.RedisError as error:
            answer = repr(error)
        thaw.join()
        count = int(cl.conn(cl.ready())("GET", f"views{n}") or 0)
        print(f"one INCR of a new key answered {answer}, and the key holds {count}")
        is_shown |= count > 1
    return is_shown


judge(shows)
