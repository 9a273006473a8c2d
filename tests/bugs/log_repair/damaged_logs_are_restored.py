#!/usr/bin/env python3
# case: B87 mended
"""The other ways into B87. Two nodes alone have the newest writes, from several epochs, and each has damage in several places of its
log: in records, in the headers of batches, groups and segments, and over whole blocks. No batch is damaged on both.
The operator accepts a loss as soon as one is offered, and nodes are killed while they recover.
Should: every acknowledged write is there.
usage: damaged_logs_are_restored.py ABREAST [FIRST_SEED [ROUNDS]]   (exit 1: the bug shows)"""


import layout
import segments
from rewind import *

BLOCK = 4096


def groups(i):
    """Each group of the node's log: its file, its offset, and the offset, size and last position of each of its batches."""
    for path in layout.segments(f"{cl.dir}/n{i}"):
        for at, _, batches in segments.groups(open(path, "rb").read()):
            yield path, at, batches


def spoil(path, at, zeros=0):
    with open(path, "r+b") as log:
        os.pwrite(log.fileno(), bytes(zeros) or bytes([os.pread(log.fileno(), 1, at)[0] ^ 1]), at)


def damage(i, rng, spared):
    """Says which batches it has struck."""
    found, struck = list(groups(i))[:-1], set()
    if rng.random() < 0.3:
        spoil(found[-1][0], rng.choice([10, 40, 3000]))
    for path, at, batches in rng.sample(found[-60:], rng.randint(1, 4)):
        (place, size, position), all_of_them = rng.choice(batches), {it[2] for it in batches}
        kind = rng.randrange(4)
        if kind == 0 and not all_of_them & spared:
            spoil(path, at, BLOCK)
            struck |= all_of_them
        elif kind == 1:
            spoil(path, at + rng.randrange(32))
        elif position not in spared:
            spoil(path, place + rng.randrange(size if kind == 2 else 88))
            struck.add(position)
    return struck


def loses(seed):
    global cl
    rng, saved = random.Random(seed), {}
    cl = Cluster(sys.argv[1], 27180)
    cl.ready()
    stop(cl, 2)
    cl.primary()
    wait_for_sync_set(cl, 0, 1)
    for _ in range(rng.randint(1, 3)):
        cl.cli("switchover", cl.primary())
        c = cl.conn(cl.primary())
        for _ in range(25):
            writes = {f"k{len(saved) + n}": rng.randbytes(rng.choice([10, 3000])) for n in range(rng.choice([1, 1, 40]))}
            replies = c.pipe([("SET", *write) for write in writes.items()])
            saved.update(write for write, reply in zip(writes.items(), replies) if reply == "OK")
    stop(cl, 0, 1)
    struck = damage(0, rng, set())
    if seed % 3 == 2:  # The other has only its last write damaged, which passes for a torn one.
        path, _, batches = list(groups(1))[-1]
        if not struck & {it[2] for it in batches}:
            spoil(path, batches[-1][0] + 90)
    else:
        damage(1, rng, struck)
    start(cl, 0, 1, 2)
    for _ in range(rng.choice([0, 0, 3])):
        time.sleep(rng.random())
        victim = rng.randrange(2)
        stop(cl, victim)
        time.sleep(0.05)
        start(cl, victim)
    end, is_hasty = time.time() + 40, rng.random() < 0.5
    while cl.primary(0.1) is None:
        if time.time() > end:
            print(f"seed {seed}: no primary\n{cl.cli('status', 2)[1]}\n{cl.log(0)}\n{cl.log(1)}")
            return True
        if is_hasty:
            cl.cli("accept-loss", 2, "--yes")
    values = cl.conn(cl.primary()).pipe([("GET", key) for key in saved])
    lost = sum(value != saved[key] for key, value in zip(saved, values))
    restored = [cl.log(i, 1000).count("the log is restored") for i in range(2)]
    print(f"seed {seed}: {lost} of {len(saved)} writes are lost, after {restored} restorations")
    cl.close()
    return lost > 0


first, rounds = (int(word) for word in (sys.argv[2:] + ["0", "6"][len(sys.argv[2:]) :]))
judge(lambda: any(loses(seed) for seed in range(first, first + rounds)))
