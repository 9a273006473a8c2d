#!/usr/bin/env python3
# case: B53 mended
# case: B117 mended -- shrunk
# case: B164 mended -- shrunk full
"""A backup of 64 MiB follows a primary of 8 GiB, which puts 512 MiB of log between two checkpoints. The backup can evict
nothing before a checkpoint, and cannot mark one, so it holds all of that.
  shrunk: the backup has 8 GiB too while the writes are made, and then starts again with 64 MiB.
  shrunk full: and another program has filled its disk meanwhile, reserve and all. It gets its room back later. This needs root, for unshare -m.
Should: "allow a node 1.1 times its memory, and 200 MiB", which is 270 MiB.
usage: small_backup_outgrows_memory.py ABREAST [shrunk [full]]   (exit 1: the bug shows)"""

from cluster import *
import traceback

SMALL, is_small = 2, "shrunk" not in sys.argv
IS_FULL = "full" in sys.argv
if IS_FULL and not os.environ.get("INSIDE"):
    if subprocess.call(["unshare", "-m", "true"]):
        sys.exit(2)
    sys.exit(subprocess.call(["unshare", "-m", sys.executable, "-u", *sys.argv], env={**os.environ, "INSIDE": "1"}))


class Uneven(Cluster):
    def start(s, i):
        s.memory = "64MiB" if i == SMALL and is_small else "8GiB"
        if IS_FULL and i == SMALL and i not in s.p:
            os.mkdir(f"{s.dir}/n{i}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", f"{s.dir}/n{i}"], check=True)
        super().start(i)

    def close(s):
        if IS_FULL:
            subprocess.run(["umount", "-l", f"{s.dir}/n{SMALL}"])
        super().close()


def resize(size):
    subprocess.run(["mount", "-o", f"remount,size={size}", f"{cl.dir}/n{SMALL}"], check=True)


try:
    cl = Uneven(sys.argv[1], 24900, oom_mib=2500)
    p = cl.ready()
    assert p != SMALL
    c, value, end = cl.conn(p, 60), os.urandom(50_000) if IS_FULL else os.urandom(1000) * 50, time.time() + 200
    for key in range(0, 8000, 20):
        while any(reply != "OK" for reply in c.pipe([("SET", key + n, value) for n in range(20)])):
            assert time.time() < end, "the writes were refused"
            time.sleep(0.1)
    while IS_FULL and cl.conn(SMALL, 60)("DBSIZE") != 8000:
        assert time.time() < end, "the backup did not catch up"
        time.sleep(0.1)
    if not is_small:
        cl.kill(SMALL)
        time.sleep(0.1)
        if IS_FULL:
            os.remove(f"{cl.dir}/n{SMALL}/reserve")
            resize(shutil.disk_usage(f"{cl.dir}/n{SMALL}").used + (40 << 20))
        is_small, cl.peak[SMALL] = True, 0
        cl.start(SMALL)
        if IS_FULL:
            time.sleep(8)
            resize("2g")
        cl.ready(60)
    while cl.conn(SMALL, 60)("DBSIZE") != 8000:
        assert time.time() < end, "the backup did not catch up"
        time.sleep(0.1)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the backup peaked at {cl.peak[SMALL]} MiB, where its bound is 270")
sys.exit(int(cl.peak[SMALL] > 270))
