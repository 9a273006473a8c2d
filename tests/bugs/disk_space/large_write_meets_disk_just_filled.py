#!/usr/bin/env python3
# case: B179 mended
# case: B179 mended -- logged
# case: B179 mended -- logged again
"""Three nodes share a disk with gigabytes free. Another program takes it all, once, just as a large write (or with `lrem`, large deletions)
arrives. That is let in by the last measurement, and outgrows the reserves. Should: it is refused or acknowledged, and deletions go on (P66).
usage: large_write_meets_disk_just_filled.py ABREAST [lrem | logged [again]] [control]   (exit 1: the bug shows; needs root and a loop device)
With `control` it is sent 0.5 s later. With `logged` the disk fills once the primary has logged it, and before the backups have.
With `again` such a write has come before, so the primary logs this one without asking the backups for room."""

from cluster import *
import contextlib, signal


def main():
    image = tempfile.mktemp(dir="/var/tmp")
    subprocess.run(f"truncate -s 3G {image} && mkfs.ext4 -q -m0 {image} && mount -o loop {image} /dev/shm; r=$?; rm {image}; exit $r", shell=True, check=True)
    patience = 5 if "logged" in sys.argv else 30
    cl = Cluster(sys.argv[1], 27970, memory="256MiB")
    c = cl.conn(p := cl.ready(), 30)
    assert c("SET", "old", 1) == "OK"
    count, request = 1, enc(["SET", "picture", os.urandom(60 << 20)])
    if "lrem" in sys.argv:
        for at in range(500):
            assert isinstance(c("RPUSH", "list", os.urandom(100_000), *range(40 * (at < 250))), int)
        count, request = 6, b"".join(enc(["LREM", "list", 0, n]) for n in range(6))
    if "again" in sys.argv:
        assert c("SET", "picture", os.urandom(60 << 20)) == "OK" and c("DEL", "picture") == 1
        assert cl.cli("verify", p)[0] == 0
    time.sleep(3)
    print("reserves:", [os.path.getsize(f"{cl.dir}/n{i}/reserve") >> 20 for i in range(3)])
    cut = len(request) - 9 if count == 1 else 0
    c.s.sendall(request[:cut])
    time.sleep(1)
    if "logged" in sys.argv:
        backups, free = [cl.p[i] for i in range(3) if i != p], shutil.disk_usage("/dev/shm").free
        [node.send_signal(signal.SIGSTOP) for node in backups]
        c.s.sendall(request[cut:])
        cut, give_up = len(request), time.time() + 3
        while shutil.disk_usage("/dev/shm").free > free - (50 << 20) and time.time() < give_up:
            time.sleep(0.005)
    with contextlib.suppress(OSError):  # the nodes may take some meanwhile
        os.posix_fallocate(os.open("/dev/shm/fill", os.O_CREAT | os.O_RDWR), 0, shutil.disk_usage("/dev/shm").free - (1 << 20))
    assert shutil.disk_usage("/dev/shm").free < 32 << 20
    if "logged" in sys.argv:
        [node.send_signal(signal.SIGCONT) for node in backups]
    time.sleep(0.5 * ("control" in sys.argv))
    c.s.sendall(request[cut:])
    c.s.settimeout(patience)
    try:
        print([str(c.read())[:40] for _ in range(count)])
    except OSError as error:
        print(repr(error))
    time.sleep(5)
    primary = cl.primary(min(patience, 20))
    print("primary:", primary, "reserves:", [os.path.getsize(f"{cl.dir}/n{i}/reserve") >> 20 for i in range(3)])
    return int(primary is None)


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
