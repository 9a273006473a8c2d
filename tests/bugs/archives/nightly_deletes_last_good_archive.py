# case: B719 mended -- damaged
# case: B719 mended -- hopeless
# case: B719 mended -- killed
"""On a full disk the nightly job deletes every expired archive but the newest, without checking that one.

usage: nightly_deletes_last_good_archive.py ABREAST damaged|hopeless|killed

Three archives are over two weeks old, and the data has since outgrown their disk.

- damaged: the newest is damaged. The one before it must stay, and the job must fail and say that it has no room.
- hopeless: all three are damaged. None may go, since a part of each may yet be saved.
- killed: the newest is damaged, and the job is killed when it has deleted one file. Nothing that is left may pass for
  an archive without being one, and the next night, which has room, must clear up.

It mounts a tmpfs, so it needs root.
"""

import ctypes
import os
import subprocess
import sys
import time

from deploy_rig import Site, main, need

DAY, CLONE_NEWNS = 86_400, 0x20000
SCENE = sys.argv[-1]
AGES = {"oldest": 22, "middle": 21, "newest": 20}
KILLING_RM = """#!/bin/sh
for last; do :; done
file=$(find "$last" -type f ! -name backup.json 2>/dev/null | head -n 1)
[ -z "$file" ] || { unlink "$file"; kill -KILL $PPID; }
"""


def scene(program: str, is_control: bool) -> tuple[object, str]:
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "no mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    site = Site(program)
    site.client("a").pipe([("SET", key, os.urandom(10_000)) for key in range(100)])
    state = site.dir / "abreast-backups"
    state.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", state], check=True)

    def whole() -> set[str]:
        check = [program, "check-backup"]
        return {it.name for it in state.iterdir() if not subprocess.run([*check, it], capture_output=True).returncode}

    try:
        for name in AGES:
            need(site.nightly(state)[0], "an ordinary night failed")
            (made,) = (it for it in state.iterdir() if it.name not in AGES)
            if name == "newest" or SCENE == "hopeless":
                largest = max((it for it in made.rglob("*") if it.is_file()), key=lambda it: it.stat().st_size)
                largest.write_bytes(bytes(largest.stat().st_size))
            made.rename(state / name)
        for name, days in AGES.items():
            os.utime(state / name, (time.time() - days * DAY,) * 2)
        need(whole() == (set() if SCENE == "hopeless" else {"oldest", "middle"}), "the damage does not show")
        disk = os.statvfs(state)
        size = int((disk.f_blocks - disk.f_bfree) * disk.f_frsize * 1.1)
        subprocess.run(["mount", "-o", f"remount,size={size}", state], check=True)
        site.client("a").pipe([("SET", key, os.urandom(10_000)) for key in range(100, 100 + size // 5000)])

        path = os.environ["PATH"]
        if SCENE == "killed":
            (site.dir / "rm").write_text(KILLING_RM)
            (site.dir / "rm").chmod(0o755)
            os.environ["PATH"] = f"{site.dir}:{path}"
        succeeded, said = site.nightly(state)
        os.environ["PATH"] = path
        need(not succeeded and "No space left" in said, f"the disk had room: {said}")
        left = {it.name for it in state.iterdir()}
        if SCENE != "killed":
            is_right = left == set(AGES) if SCENE == "hopeless" else whole() == {"middle"}
            return not is_right or "<3>NO ROOM" not in said, f"it left {sorted(left)}, and said: {said[-200:]}"

        need("NO ARCHIVE" not in said, "the job was not killed")
        named, good = left & {"oldest", "middle"}, whole()
        if "middle" not in good or not named <= good:
            return True, f"it left {sorted(left)}, of which {sorted(good)} are whole"
        subprocess.run(["mount", "-o", "remount,size=200m", state], check=True)
        succeeded, said = site.nightly(state)
        left = {it.name for it in state.iterdir()}
        return not succeeded or len(left) != 1 or whole() != left, f"the next night left {sorted(left)}: {said}"
    finally:
        subprocess.run(["umount", state])


main(scene)
