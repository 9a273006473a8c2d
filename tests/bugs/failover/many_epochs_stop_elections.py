#!/usr/bin/env python3
# case: B239 mended
# case: B241 mended -- 330000
"""A backup asks for the log with the end of every epoch that its own log has. With about 19,000 of them the message is over the
256 KiB that a peer takes, so no backup can follow any leader, and the cluster stops for good. Real elections would take an hour,
so all but the last twenty or so are written into the stopped nodes' logs and the coordinator's value.
Should: every switchover ends with a primary (P36, P41).
usage: many_epochs_stop_elections.py ABREAST [EPOCHS]   (exit 1: the bug shows; 330000 are over the present limit of 4 MiB)"""

import glob, struct, traceback

import segments
from cluster import *
from waits import UNHEARD, resumes

SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
    "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
)
MASK, BLOCK, SWITCHOVERS = 2**64 - 1, 4096, 60
MARK = "<QQqqQQQH"  # position, time, keys, expiring, epoch, its id, clock offset, scrub cursor


def xxh3(data, seed=0):
    """For 17 to 96 bytes."""
    total = len(data) * 0x9E3779B185EBCA87
    for pair in range((len(data) + 31) // 32):
        for at, key in (16 * pair, 32 * pair), (len(data) - 16 * pair - 16, 32 * pair + 16):
            (a, b), (c, d) = struct.unpack_from("<QQ", data, at), struct.unpack_from("<QQ", SECRET, key)
            product = (a ^ (c + seed) & MASK) * (b ^ (d - seed) & MASK)
            total += product & MASK ^ product >> 64
    total &= MASK
    total = (total ^ total >> 37) * 0x165667919E3779F9 & MASK
    return total ^ total >> 32


def add_epochs(folder, ids):
    """Appends to the log one first record for each of `ids`, and returns the last one's position."""
    [path] = glob.glob(f"{folder}/log/*.log")
    log = open(path, "rb").read()
    salt, tick = struct.unpack_from("<Q", log, 20)[0], log[BLOCK + 32 :][:89]
    *_, (_, offset, batches) = segments.groups(log)
    mark = list(struct.unpack_from(MARK, log, batches[-1].offset + 30))
    body, fingerprint = bytearray(), 0
    for epoch, id in ids.items():
        mark[0], mark[4], mark[5] = mark[0] + 1, epoch, id
        fields = tick[4:24] + bytes(6) + struct.pack(MARK, *mark)
        header = struct.pack("<I", xxh3(fields) & 0xFFFFFFFF) + fields
        fingerprint = xxh3(header, fingerprint)
        # Only a join reads the checks.
        body += header + tick[88:] + bytes(segments.trailer_size(log, len(tick)))
    fields = struct.pack("<QQQ", offset, len(body), fingerprint)
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(struct.pack("<Q", xxh3(fields, salt)) + fields + body + bytes(-(32 + len(body)) % BLOCK))
    return mark[0]


def main():
    cl = Cluster(sys.argv[1], 23360, n=3, memory="256MiB")
    assert cl.conn(cl.ready())("SET", "k", "v") == "OK"
    # A member that is away, so that the log is kept.
    assert not isinstance(cl.conn(0)("ABREAST", "MEMBER-ADD", "n3", f"127.0.0.1:{cl.base + 13}"), Err)
    time.sleep(0.5)
    for i in range(3):
        cl.kill(i)
    version = max(int(name) for name in os.listdir(f"{cl.dir}/coord") if name.isdigit())
    value = json.load(open(f"{cl.dir}/coord/{version}"))
    config = value.get("config", value)
    last = int(sys.argv[2]) if sys.argv[2:] else 19020
    ids = {epoch: random.getrandbits(63) | epoch % 2 << 63 for epoch in range(config["epoch"] + 1, last + 1)}
    [end] = {add_epochs(f"{cl.dir}/n{i}", ids) for i in range(3)}
    floors = [{"epoch": last - back, "position": end - back} for back in range(64, -1, -1)]
    config.update(epoch=last, leader=None, floor=floors[-1], earlier_floors=floors[:-1])
    config["epoch_ids"] = {epoch: ids[epoch] for epoch in range(last - 1087, last + 1)}
    json.dump(value, open(f"{cl.dir}/coord/{version}", "w"))
    for i in range(3):
        cl.start(i)
    if not resumes(cl, 0, UNHEARD, 20) or cl.primary(20) is None:
        print(f"they did not ask about n3, or then elected nobody, after {last} epochs", cl.cli("status", 0)[1], cl.log(0), sep="\n")
        return 1
    primary = cl.ready()
    assert cl.conn(primary)("GET", "k") == b"v"
    for done in range(SWITCHOVERS):
        cl.conn(primary)("ABREAST", "SWITCHOVER")
        primary = cl.primary(20)
        if primary is None:
            print(f"no primary for 20 s after {last} epochs and {done + 1} switchovers", cl.cli("status", 0)[1], cl.log(0), sep="\n")
            return 1
    return 0


def run(main):
    try:
        code = main()
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)


if __name__ == "__main__":
    run(main)
