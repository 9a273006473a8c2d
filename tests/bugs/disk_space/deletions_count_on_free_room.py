#!/usr/bin/env python3
# case: B162 mended
"""Three nodes share a full disk, and a checkpoint has drawn on their reserves. Some room comes free, and another program
takes it again just as large deletions arrive. Should: each is refused, or acknowledged, and the primary keeps its role.
Needs root, for unshare -m.
usage: deletions_count_on_free_room.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

from cluster import *


def leave(disk, mib):
    """Stands in for the other program, without taking the memory."""
    size = (shutil.disk_usage(disk).used >> 20) + mib
    subprocess.run(["mount", "-o", f"remount,size={size}m", disk], capture_output=True)


def main(disk):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2000m", "tmpfs", disk], check=True)
    cl = Cluster(sys.argv[1], 27970, memory="256MiB")
    cl.ready()
    primary = cl.conn(cl.primary())
    for at in range(250):
        assert isinstance(primary("RPUSH", "list", os.urandom(100_000), *range(40 * (at < 125))), int)
    assert cl.cli("verify", 0)[0] == 0
    for _ in range(20):  # the nodes give up their spare log files
        leave(disk, 200)
        time.sleep(0.1)
    for i in cl.p:
        os.truncate(f"{cl.dir}/n{i}/reserve", 16 << 20)
        leave(disk, 200)
    time.sleep(1)
    primary = cl.conn(leader := cl.ready())
    assert "nearly full" in str(primary("SET", "more", 1))
    for marker in range(20):
        leave(disk, 200)
        time.sleep(0.3)
        primary.s.sendall(enc(("LREM", "list", 0, 2 * marker)) + enc(("LREM", "list", 0, 2 * marker + 1)))
        time.sleep(marker / 200)
        leave(disk, 1)
        try:
            replies = [primary.read(), primary.read()]
        except OSError as error:
            replies = [Err(repr(error))]
        if any(isinstance(reply, Err) and "nearly full" not in reply for reply in replies):
            print(*replies, cl.log(leader), sep="\n")
            return 1
    return 0


try:
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    outcome = main("/dev/shm")
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
