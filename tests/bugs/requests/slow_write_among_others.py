#!/usr/bin/env python3
# case: B73 mended -- checkpoints
# case: B92 mended -- count
# case: B92 mended -- wipe
# case: B92 mended -- list
"""A block that writes works for some seconds, while other clients read and write keys that it does not name.
  count:       it has a DBSIZE, which must be exact. It ran with every shard locked.
  wipe:        it begins with FLUSHALL. So did that.
  list:        it has a KEYS. Writers have to wait for it, but readers do not.
  checkpoints: it outlasts checkpoints, and got TRYAGAIN every time.
Should: "nothing slow holds up other clients" (ARCHITECTURE.md), and the block is answered.
usage: slow_write_among_others.py ABREAST MODE   (exit 1: another's request took over 2 s, or the block's reply is wrong)"""

from cluster import *

MODE, SLOW_SECONDS = sys.argv[2], 5
worst, added, errors, is_over = {}, [], set(), False


def keep_asking(name, commands):
    conn, n = cl.conn(p, 200), 0
    while not is_over:
        began, n = time.time(), n + 1
        replies = conn.pipe(commands(n))
        worst[name] = max(worst.get(name, 0), round(time.time() - began, 2))
        errors.update(reply for reply in replies if isinstance(reply, Err))
        added.extend(reply[0] for reply in replies if name == "SET" and isinstance(reply, list))
        time.sleep(0.02)


try:
    cl = Cluster(sys.argv[1], 23360, n=2, memory="128MiB", oom_mib=3000, extra=["--max-cpu-ms", "0"])
    p = cl.ready()
    c = cl.conn(p, 200)
    wide = ["MSET", *(x for n in range(20_000) for x in (f"k{n}", 1))]
    fill, work = ["SADD", "s", *range(100_000)], ["SINTERCARD", 2, "s", "s"]
    c(*fill)
    repeats = 1
    while True:
        began = time.time()
        c.pipe([["MULTI"]] + [work] * repeats + [["EXEC"]])
        if (took := time.time() - began) > 0.3:
            break
        repeats *= 2
    repeats = max(1, int(repeats * SLOW_SECONDS / took))
    c("DEL", "s")
    first = {"count": [["DBSIZE"]], "wipe": [["FLUSHALL"]], "list": [["KEYS", "none"]]}.get(MODE, [])
    block = first + [wide, fill] + [work] * repeats
    value = os.urandom(100_000) if MODE == "checkpoints" else 1
    others = {
        "GET": lambda n: [["GET", f"unrelated{n}.{i}"] for i in range(5)],
        "SET": lambda n: [["AT", 0, 0, "SET", f"new{n}", 1]] + [["SET", "k", value]] * 10 * (MODE == "checkpoints"),
    }
    threads = [threading.Thread(target=keep_asking, args=other) for other in others.items()]
    [thread.start() for thread in threads]
    try:
        reply = c.pipe([["MULTI"], *block, ["AT", 0, 0, "EXEC"]])[-1]
    finally:
        is_over = True
        [thread.join() for thread in threads]
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(f"the block got {str(reply)[:70]}; the others waited {worst} s at worst; errors: {errors or 'none'}")
is_wrong = isinstance(reply, Err) or MODE == "count" and reply[1][0] != sum(at < reply[0] for at in added)
sys.exit(int(is_wrong or worst["GET"] > 2 or worst["SET"] > 2 and MODE != "list"))
