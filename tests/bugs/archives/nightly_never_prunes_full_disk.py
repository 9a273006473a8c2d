# case: B395 mended
"""Once the archives' disk has no room for one more, the nightly unit never again makes an archive or deletes one.

docs/operate/archives.md, Every night: "`abreast-backup.timer` makes an archive each night, and keeps two weeks of
them."

The disk has room for two weeks of archives and the new one, and half of another. The unit's commands run for 30 nights,
and between them every archive is made a day older. `control` has room for 18. It mounts a tmpfs, so it needs root.
"""

import ctypes
import os
import subprocess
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
        need(site.nightly(state)[0], "the first night failed")
        disk = os.statvfs(state)
        size = int((disk.f_blocks - disk.f_bfree) * disk.f_frsize * (18 if is_control else 15.5))
        subprocess.run(["mount", "-o", f"remount,size={size}", state], check=True)
        failed = []
        for night in range(2, 31):
            for archive in sorted(state.iterdir()):
                made = archive.stat().st_mtime - DAY
                os.utime(archive, (made, made))
                archive.rename(state / time.strftime("%FT%H%M%SZ", time.gmtime(made)))
            succeeded, said = site.nightly(state)
            failed += [] if succeeded else [night]
        kept = len(list(state.iterdir()))
    finally:
        subprocess.run(["umount", state])
    if 30 not in failed:
        return False, f"{len(failed)} of 30 nights failed, and {kept} archives are kept"
    return (
        True,
        f"{len(failed)} nights failed, from night {failed[0]} on, and {kept} old archives stay: "
        f"{said.splitlines()[-1]}",
    )


main(scene)
