#!/usr/bin/env python3
# case: B179 mended
"""Three nodes share a disk with gigabytes free. Another program takes it all, once, while a slow write with a large record is running.
After others' writes are refused, it commits unchecked, and uses up every reserve. It is not answered, and nothing can be
deleted until somebody else makes room. Should: it is refused, and reads and deletions go on (P66).
usage: slow_write_commits_on_full_disk.py ABREAST [control]   (exit 1: the bug shows; needs root and a loop device; `control` fills the disk 0.5 s before EXEC)"""

from cluster import *


def fill():
    os.posix_fallocate(os.open("/dev/shm/fill", os.O_CREAT | os.O_RDWR), 0, shutil.disk_usage("/dev/shm").free - (1 << 20))
    time.sleep(0.5)


def main():
    image = tempfile.mktemp(dir="/var/tmp")
    subprocess.run(f"truncate -s 3G {image} && mkfs.ext4 -q -m0 {image} && mount -o loop {image} /dev/shm; r=$?; rm {image}; exit $r", shell=True, check=True)
    cl = Cluster(sys.argv[1], 27970, memory="256MiB")
    c = cl.conn(p := cl.ready(), 20)
    assert c("SADD", "set", *range(100_000)) == 100_000
    c.pipe([["MULTI"], ["SET", "picture", os.urandom(60 << 20)], *[["SINTERCARD", 2, "set", "set"]] * 100])
    time.sleep(2)
    if "control" in sys.argv:
        fill()
    c.s.sendall(enc(["EXEC"]))
    if "control" not in sys.argv:
        time.sleep(0.2), fill()
    assert "nearly full" in cl.conn(p)("SET", "other", 1)
    reserves = lambda: [os.path.getsize(f"{cl.dir}/n{i}/reserve") >> 20 for i in range(3)]
    print("others' writes are refused; reserves:", reserves())
    began = time.time()
    try:
        reply = str(c.read())[:60]
    except OSError as error:
        reply = repr(error)
    print(f"EXEC, {time.time() - began:.1f} s later: {reply}")
    time.sleep(3)
    primary = cl.primary(15)
    print("primary:", primary, "reserves:", reserves())
    if primary is None:
        print("reads:", [str(cl.conn(i)("SCARD", "set"))[:10] for i in range(3)])
        os.truncate("/dev/shm/fill", 0)
        print("with room again, the primary is", cl.ready(), cl.cli("verify", 0)[1][-26:])
    return int(primary is None)


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
