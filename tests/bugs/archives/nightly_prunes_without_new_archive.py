# case: B395 mended -- full
# case: B680 mended
"""The nightly unit deletes old archives on a night that makes no new one, though their disk has room.

PROMISES.md, Q116: the nightly backup "deletes old archives only after a new one".

Three archives are over two weeks old, and the unit runs while no node is up. All three must stay.
With `full` the nodes are up and the disk has no room. That night must still make an archive.
With `control` the three are only days old. It mounts a tmpfs, so it needs root.

usage: nightly_prunes_without_new_archive.py ABREAST [full] [control]
"""

import ctypes
import os
import subprocess
import sys
import time

from deploy_rig import Site, main, need

DAY, CLONE_NEWNS = 86_400, 0x20000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "no mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    site = Site(program)
    site.client("a").pipe([("SET", key, os.urandom(10_000)) for key in range(400)])
    state = site.dir / "abreast-backups"
    state.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", state], check=True)
    try:
        old = {f"{days}-days": days for days in ((3, 2, 1) if is_control else (22, 21, 20))}
        for name in old:
            need(site.nightly(state)[0], "an ordinary night failed")
            (made,) = (it for it in state.iterdir() if it.name not in old)
            made.rename(state / name)
        for name, days in old.items():
            os.utime(state / name, (time.time() - days * DAY,) * 2)

        if "full" in sys.argv[2:]:
            disk = os.statvfs(state)
            size = (disk.f_blocks - disk.f_bfree) * disk.f_frsize * (2 if is_control else 1.1)
            subprocess.run(["mount", "-o", f"remount,size={int(size)}", state], check=True)
            succeeded, said = site.nightly(state)
            return not succeeded, said

        for name in site.names:
            site.stop(name)
        need(not site.nightly(state)[0], "a night with no node succeeded")
        lost = [name for name in old if not (state / name / "backup.json").exists()]
        return lost, f"archives deleted on a night that made none: {lost}"
    finally:
        subprocess.run(["umount", state])


main(scene)
