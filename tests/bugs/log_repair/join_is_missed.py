#!/usr/bin/env python3
# case: B131 mended -- turns last
# case: B131 mended -- sectors
# case: B131 mended -- shredded
# case: B219 mended -- tail last
# case: B220 mended -- line last
# case: B221 mended -- three
# case: B225 mended -- bursts last
# case: B234 mended -- beside last
# case: B131 mended -- cross last
"""The logs have one batch damaged in different places. Every byte has a sound copy, but they are not joined.
tail: the value ends in zeros. One log has a sector that reads as zeros, the other one flipped bit further on.
line: one log has a bad data line in 12 rows, the other one flipped bit among them.
bursts: the same line, and the other log has two bursts of 40 bytes between its flips.
cross: one of those bursts covers the line's column, in a later row.
beside: the other log has bursts on both sides of one of the line's flips, and eight more.
turns: a bad data line strikes 12 rows of the two logs by turns.
sectors: each sector of a large value is garbage in one log or the other, as are the batch's header, its checks and the padding.
shredded: each byte of the value is garbage in one log or the other, at random. No checks that the log can afford would join these,
  so the cluster must stop and name the position before the write, and go on from just there once the loss is accepted.
three: three logs. Two have 64 bytes of garbage and a flipped bit, and the third has two flipped bits. In `control` the garbage sorts last.
Should: the value is served. With `control` the one bit is elsewhere (tail) or the line has 8 rows.
With `large` the value of `tail` has 100 KiB more noise. With `last` the write is the log's last, and the nodes die before their disks have noted it as committed.
usage: join_is_missed.py ABREAST tail|line|bursts|cross|beside|turns|sectors|shredded|three [control] [last] [large]   (exit 1: the bug shows)"""

import glob, random, re, struct

import segments
from rewind import *

is_control, is_last = "control" in sys.argv, "last" in sys.argv
MORE = (100 << 10) * ("large" in sys.argv)
VALUE = bytes(random.Random(1).choices(range(1, 256), k=MORE + 500 if "tail" in sys.argv else 1000))
VALUE = VALUE.ljust(MORE + 2048 if "tail" in sys.argv else 0, bytes(1))
if "sectors" in sys.argv:
    VALUE = random.Random(1).randbytes(100_000)
NODES = range(3 if "three" in sys.argv else 2)
cl = Cluster(sys.argv[1], 27240, n=len(NODES))


def damage(i, change):
    (path,) = [path for path in glob.glob(f"{cl.dir}/n{i}/log/*.log") if VALUE[:32] in open(path, "rb").read()]
    with open(path, "r+b") as log:
        all = log.read()
        begin = all.index(VALUE[:32]) // 4096 * 4096 + 32
        size, _, unpacked = struct.unpack_from("<IQI", all, begin + 4)
        assert size == unpacked, "the batch is packed"
        body = all[begin + 88 :][:size]
        print("the body has", size, "bytes, and ends in", size - len(body.rstrip(bytes(1))), "zeros")
        at = all.index(VALUE[:32]) // 4096 * 4096 + MORE
        block = bytearray(all[at : at + 4096])
        change(block)
        os.pwrite(log.fileno(), block, at)


def garble(step: int, is_whole_group: bool) -> None:
    """Gives each `step` bytes of the value, or of its group, to one log or the other, and changes every one of them there."""
    for i in range(2):
        (path,) = [path for path in glob.glob(f"{cl.dir}/n{i}/log/*.log") if VALUE[:32] in open(path, "rb").read()]
        with open(path, "r+b") as log:
            segment = log.read()
            begin, end = segment.index(VALUE[:32]), segment.index(VALUE[-32:]) + 32
            if is_whole_group:
                [(begin, end, batches)] = [group for group in segments.groups(segment) if group[0] < begin < group[1]]
                assert len(batches) == 1, "the write has no group to itself"
            sides, garbage = random.Random(3), random.Random(4)
            for at in range(begin, end, step):
                if sides.randrange(2) == i:
                    os.pwrite(log.fileno(), bytes(byte ^ garbage.randrange(1, 256) for byte in segment[at : at + step]), at)


def flip(*places):
    def change(block):
        for at in places:
            block[at] ^= 0x10

    return change


def spoil(start, end):
    def change(block):
        block[start:end] = bytes([255 if is_control else 0]) + random.Random(2).randbytes(end - start - 1)

    return change


def lose_sector(block):
    block[512:1024] = bytes(512)


def stops_between(before, position):
    """Whether the cluster stops, and gives up only what lies after `before`, and says so of the write at `position`."""
    end = time.time() + 40
    while not (named := re.search(r"lost data .* after position (\d+)", status := cl.cli("status", 0)[1])):
        if time.time() > end:
            return print(status)
        time.sleep(0.2)
    while cl.primary(1) is None and time.time() < end:
        print(cl.cli("accept-loss", 0, "--yes", "--after", named[1])[1])
    return before <= int(named[1]) < position and (served(cl, key="album"), served(cl)) == (b"old", b"new")


def shows():
    cl.ready()
    save(cl, "old", "album"), save(cl, "new")
    time.sleep(1.5)
    put_notes_back = hold_notes(cl)
    if "shredded" in sys.argv:
        (before, _), (position, _) = cl.conn(cl.primary()).pipe([("AT", 0, 0, "GET", "album"), ("AT", 0, 0, "SET", "album", VALUE)])
    else:
        save(cl, VALUE, "album")
    if not is_last:
        save(cl, "newer"), save(cl, "new")
    while "three" in sys.argv and any(cl.conn(i)("STRLEN", "album") != len(VALUE) for i in NODES):
        time.sleep(0.005)
    stop(cl, *NODES)
    if is_last:  # The note races with the kill. With it the cluster waits for an operator, joined or not.
        put_notes_back()
    if "tail" in sys.argv:
        damage(0, lose_sector), damage(1, flip(300 if is_control else 1100))
    elif "sectors" in sys.argv:
        garble(512, is_whole_group=True)
    elif "shredded" in sys.argv:
        garble(1, is_whole_group=False)
    elif "three" in sys.argv:
        damage(0, spoil(170, 234)), damage(0, flip(820))
        damage(1, spoil(800, 864)), damage(1, flip(next(at for at in range(180, 199) if not VALUE[at - 132] & 0x10)))
        damage(2, flip(200, 840))
    elif "bursts" in sys.argv:
        damage(0, flip(*range(200, 200 + 64 * (8 if is_control else 12), 64))), damage(1, flip(*range(397, 437), *range(589, 629)))
    elif "cross" in sys.argv:
        damage(0, flip(*range(200, 968, 64))), damage(1, flip(*range(397, 437), *range(1012, 1052)))
    elif "beside" in sys.argv:
        more = (at + 64 * row for row in (0, 1, 4, 5, 6, 7, 8, 9) for at in range(220, 240))
        damage(0, flip(*range(200, 968, 64))), damage(1, flip(*range(380, 392), *range(393, 410), *more))
    elif "turns" in sys.argv:
        damage(0, flip(*range(200, 968, 128))), damage(1, flip(*range(264, 968, 128)))
    else:
        damage(0, flip(*range(200, 200 + 64 * (8 if is_control else 12), 64))), damage(1, flip(420))
    start(cl, *NODES)
    value = served(cl, 10, "album")
    print("the cluster has stopped" if value is None else "the value is right" if value == VALUE else f"GET gives {value[:20]}")
    if "shredded" in sys.argv and value is None:
        return not stops_between(before, position)
    return value != VALUE


judge(shows)
