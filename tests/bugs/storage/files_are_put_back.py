# case: B587 mended -- manifest
# case: B587 mended -- manifest stop
# case: B587 mended -- emptied
# case: B587 mended -- emptied stop
# case: B587 mended -- rotated
# case: B587 mended -- truncated
# case: B587 mended -- moved
# case: B670 mended -- manifest slow
# nodes may exit: their folders are moved, in one case
"""Another program deletes, renames or truncates files of all the running nodes, and a restart finds data missing.

Promise (integrity.md): each is noticed, and made good. One node has been rebuilt, so its runs are files of their own.
The argument names the harm: see HARMS. Writes go on, and all nodes are then killed.
With `stop`, they are stopped at once instead. With `slow`, each sync takes 50 ms from the harm on.

With `moved`, each whole folder is renamed, and an empty one takes its place. The nodes must leave that alone and end,
and the folders that were moved must have every write.
"""

import contextlib
import glob
import os
import shutil
import sys
import time
from collections.abc import Callable

from storage_rig import Cluster, SlowDisk, need, run, value, wait_for


def delete(path: str) -> None:
    if os.path.isdir(path):
        shutil.rmtree(path, ignore_errors=True)
    else:
        os.unlink(path)


def rotate(path: str) -> None:
    os.rename(path, f"{path}.1")
    with contextlib.suppress(FileExistsError):
        open(path, "x").close()


def truncate(path: str) -> None:
    os.truncate(path, 0)


HARMS: dict[str, tuple[Callable[[str], None], list[str]]] = {
    "manifest": (delete, ["store/manifest", "store/*.run"]),
    "emptied": (delete, ["*"]),
    "rotated": (rotate, ["*.json", "lock", "log/*", "store/*"]),
    "truncated": (truncate, ["*.json", "log/*", "store/*.json", "store/manifest"]),
    "control": (delete, []),
}


def move_folders(cluster: Cluster) -> str | None:
    for folder in cluster.folders:
        os.rename(folder, f"{folder}.moved")
        os.mkdir(folder)
    if not wait_for(lambda: all(map(cluster.has_exited, range(3))), 10):
        return "a node went on, though its folder was moved"
    left = {name for folder in cluster.folders for name in os.listdir(folder)} & {"log", "store", "node.json", "lock"}
    cluster.folders = [f"{folder}.moved" for folder in cluster.folders]
    return f"the nodes wrote {left} in other folders" if left else None


def scene(program: str, _: bool) -> tuple[bool, str]:
    cluster, mode, keys = Cluster(program), sys.argv[2], 9000
    disk = SlowDisk(cluster, sync_ms=50) if "slow" in sys.argv else None
    with disk.preloaded() if disk else contextlib.nullcontext():
        cluster.start_all()
    cluster.fill(range(8000), 10_000)
    need(cluster.command("verify", 0)[0] == 0 and cluster.command("rebuild", 0, "n2")[0] == 0, "no rebuild began")
    need(wait_for(lambda: glob.glob(f"{cluster.folders[2]}/store/*.run"), 30), "the rebuild did not end")
    need(wait_for(lambda: not glob.glob(f"{cluster.root}/n?/log/{1:020}.log"), 15), "the logs were not trimmed")
    need(cluster.wait_until_all_serve(30), "a node does not serve")
    cluster.fill(range(8000, keys))

    labels = glob.glob(f"{cluster.root}/n?/node.json")
    if disk:
        disk.begin()
    if mode == "moved":
        if complaint := move_folders(cluster):
            return True, complaint
    else:
        harm, patterns = HARMS[mode]
        for path in [it for pattern in patterns for it in glob.glob(f"{cluster.root}/n?/{pattern}")]:
            with contextlib.suppress(FileNotFoundError):
                harm(path)
    if "stop" in sys.argv:
        for process in cluster.processes.values():
            process.terminate()
        need(wait_for(lambda: all(map(cluster.has_exited, range(3))), 30), "a node did not stop")
    elif mode != "moved":
        time.sleep(4)
        if lost := [path for path in labels if not os.path.exists(path) or not os.path.getsize(path)]:
            return True, f"these were not written again: {lost}"
        if not cluster.wait_until_all_serve(30) or not wait_for(lambda: cluster.primary() is not None, 15):
            return True, f"a node does not serve: {[cluster.log(i)[-3:] for i in range(3)]}"
        cluster.fill(range(keys, keys := keys + 100))
    for i in range(3):
        cluster.kill(i)
    if disk:
        disk.assert_struck()
        disk.end()
    for i in range(3):
        shutil.rmtree(f"{cluster.folders[i]}/kept", ignore_errors=True)
        cluster.start(i)
    if not cluster.wait_until_all_serve(20):
        return True, f"after a restart:\n{cluster.command('status', 0)[1]}"
    aside = [path for folder in cluster.folders for path in glob.glob(f"{folder}/kept/*")]
    counts, last = [cluster.ask(i, "DBSIZE") for i in range(3)], cluster.ask(0, "GET", f"key:{keys - 1}")
    is_right = counts == [keys] * 3 and last == value(keys - 1) and cluster.command("verify", 0)[0] == 0
    errors = [line for i in range(3) for line in cluster.log(i) if "ERROR" in line][-8:]
    return not is_right or bool(aside), f"{counts} keys of {keys}; set aside: {aside}; {errors}"


if __name__ == "__main__":
    run(scene)
