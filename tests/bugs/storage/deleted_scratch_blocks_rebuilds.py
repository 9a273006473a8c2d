# case: B452 mended
"""Once a running node's empty `scratch/` folder has been removed, every copy to it fails until it is restarted.

The promise (runbooks.md): a rebuild finishes, or `status` says why not. Here `status` names no file.

A clean-up removes the empty folder on a backup, which is then rebuilt. With `control` the folder stays.
"""

import os

from storage_rig import Cluster, need, run, wait_for


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    cluster.fill(range(1000))
    primary = cluster.primary()
    backup = (primary + 1) % 3
    if not is_control:
        os.rmdir(f"{cluster.folders[backup]}/scratch")
    need(cluster.command("rebuild", primary, f"n{backup}")[0] == 0, "the rebuild was refused")
    if wait_for(lambda: os.path.exists(f"{cluster.folders[backup]}/kept") and cluster.serves(backup), 15):
        return False, "the backup was rebuilt"
    failures = sum("No such file" in line for line in cluster.log(backup))
    need(failures, "the rebuild is slow")
    print(cluster.command("status", primary)[1])
    return True, f"the backup does not serve, and {failures} copies have failed"


run(scene)
