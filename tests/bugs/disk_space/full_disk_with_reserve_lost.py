#!/usr/bin/env python3
# case: B100 mended -- flush
# case: B103 mended -- checkpoint
# case: B103 mended -- stolen
# case: B103 mended -- large
# case: B103 mended -- written
# case: B103 mended -- merge
# case: B267 mended -- flush once
# case: B588 mended -- flush once long
"""Another program has filled both disks, and has won all of the reserve but the log's share. Deletions go on.
`flush`: it takes whatever comes free, so their checkpoint does not fit, and they pile up behind it until they are refused. Should: FLUSHALL gets in, and frees the room.
`checkpoint`: a hash of 200 MB is deleted behind such a checkpoint. Should: its room comes back.
`large`: the same, but that checkpoint is larger than what the reserve can give it.
`written`: the hash is deleted just after 40 MB of new data, whose checkpoint does not fit unless it was quick.
`stolen`: the other program also takes what the reserve releases for such a checkpoint. Should: FLUSHALL still frees the room.
`merge`: half of the hash is deleted, and what is left of it does not fit in the free room. Should: the room of that half comes back.
With `once`, ONCE has saved many replies. With `long` too, they are more than a FLUSHALL writes again.
That is a guard: it showed B588 once, by chance, and flush_with_little_room.py aims at it.
Needs root, for unshare -m.
usage: full_disk_with_reserve_lost.py ABREAST flush|checkpoint|large|written|stolen|merge [once [long]]   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from cluster import *

MODE, FIELDS, SETS, MEMBER = sys.argv[2], 20_000, 20_000, os.urandom(4000)


class OwnDisks(Cluster):
    def start(s, i):
        if not os.path.exists(folder := f"{s.dir}/n{i}"):
            os.mkdir(folder)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m", "tmpfs", folder], check=True)
        super().start(i)

    def close(s):
        for i in s.p:
            s.kill(i)
            subprocess.run(["umount", f"{s.dir}/n{i}"], capture_output=True)
        super().close()

    def leave(s, mib, check=True):
        """Stands in for the other program, without taking the memory."""
        for i in s.p:
            size = (shutil.disk_usage(f"{s.dir}/n{i}").used >> 20) + mib
            subprocess.run(["mount", "-o", f"remount,size={size}m", f"{s.dir}/n{i}"], check=check)

    def pool_mib(s):
        return max(layout.pool_mib(f"{s.dir}/n{i}") for i in s.p)

    def send(s, commands, seconds=15):
        """Tries them as one block on each node. Returns None, or the primary's last refusal."""
        end = time.time() + seconds
        while True:
            replies = [s.conn(i).pipe([("MULTI",), *commands, ("EXEC",)]) for i in s.p]
            if any(isinstance(its[-1], list) for its in replies):
                return None
            if time.time() > end:
                return min((reply for its in replies for reply in its if isinstance(reply, Err)), key=lambda it: it[:3] != "TRY")
            time.sleep(0.05)

    def must(s, *commands):
        assert not (refusal := s.send(commands)), refusal


def main():
    cl = OwnDisks(sys.argv[1], 27960, n=2, memory="64MiB")
    primary = cl.ready()
    if "once" in sys.argv[3:]:
        for client in range(60):
            replies = cl.conn(primary).pipe([("ONCE", client, number, "INCR", "n") for number in range(1, 1000)])
            assert not isinstance(replies[-1], Err), replies[-1]
    if "long" in sys.argv[3:]:
        cl.must(("SET", "long", os.urandom(60_000)))
        for number in range(1, 141):  # 8 MiB in all
            assert len(cl.conn(primary)("ONCE", "reader", number, "GET", "long")) == 60_000
    for at in range(0, FIELDS, 100):
        cl.must(("HSET", "hash", *[x for i in range(at, at + 100) for x in (i, os.urandom(10_000))]))
    for at in range(0, SETS, 200):
        cl.must(*[("SADD", f"s{i}", MEMBER, "stays") for i in range(at, at + 200)])
    assert cl.cli("verify", 0)[0] == 0
    time.sleep(3)
    for step in range(2):  # the nodes give up their spare log files
        cl.leave(200)
        cl.must(("HDEL", "hash", FIELDS - 1 - step))
        time.sleep(4)
    # These pack well in the log, and not at all in the store.
    removals = [[("SREM", f"s{i}", MEMBER) for i in range(at, at + 25)] for at in range(0, SETS, 25)]
    if MODE == "written":
        cl.leave(1000)
        cl.must(("SET", "room", 1))
        block = [("MULTI",), *[("SADD", f"new{i}", MEMBER, "stays") for i in range(10_000)], ("EXEC",)]
        assert isinstance(cl.conn(cl.primary()).pipe(block)[-1], list)
    if MODE in ("flush", "large", "stolen"):  # their checkpoint will outgrow what the reserve can give it
        cl.must(*sum(removals[:120], []))
        del removals[:120]
    for i in cl.p:
        cl.p[i].send_signal(signal.SIGSTOP)
    for i in cl.p:
        os.truncate(f"{cl.dir}/n{i}/reserve", 16 << 20)
    cl.leave(40 if MODE == "merge" else 1)
    for i in cl.p:
        cl.p[i].send_signal(signal.SIGCONT)
    before = cl.pool_mib()

    if MODE == "flush":
        is_over = threading.Event()

        def steal() -> None:
            while not is_over.wait(0.1):
                cl.leave(1, False)

        (thief := threading.Thread(target=steal, daemon=True)).start()
        refusal = next(filter(None, (cl.send(commands, 8) for commands in removals)), None)
        is_over.set()
        thief.join()
        print("deletions ended with:", refusal)
        assert refusal
        print("FLUSHALL:", [cl.conn(i)("FLUSHALL") for i in cl.p])
    elif MODE == "stolen":
        for _ in range(40):
            cl.leave(1, False)
            time.sleep(0.2)
        print("FLUSHALL:", cl.send([("FLUSHALL",)]) or "OK")
    elif MODE in ("checkpoint", "large", "written"):
        for commands in removals[: 0 if MODE == "written" else 100]:
            cl.must(*commands)
        cl.must(("DEL", "hash"))
    else:
        for at in range(0, FIELDS, 2000):
            cl.must(("HDEL", "hash", *range(at, at + 2000, 2)))
    end = time.time() + 25
    while not (is_freed := cl.pool_mib() < before - 50) and time.time() < end:
        time.sleep(0.2)
    print(f"the store took {before} MiB, and takes {cl.pool_mib()}\n{cl.cli('status', 0)[1]}")
    if is_freed and "once" in sys.argv[3:]:
        cl.leave(1000)
        cl.must(("SET", "n", 0))
        client = cl.conn(cl.primary())
        print("repeats:", repeats := [client("ONCE", 0, number, "INCR", "n") for number in (1, 999)])
        return 0 if repeats[1] == 999 and client("GET", "n") == b"0" else 1
    return 0 if is_freed else 1


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
