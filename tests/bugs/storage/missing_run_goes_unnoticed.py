# case: B367 mended
"""A run file that goes missing under a running node passes `verify`, and later ends the process.

A backup has been rebuilt, so its runs are files of their own. It is made the primary, and one of those
files is deleted. `abreast verify` runs, and then the keys are overwritten, so that the run is merged.

The promise (formats.md): a store that "lacks a run" counts as damaged, and "if a running node meets
damage in its store ... the process restarts in place, and that start repairs it"; (contract.md) "No
node exits or panics". The control deletes nothing.
"""

import glob
import os

from storage_rig import Cluster, NoScene, need, run, wait_for


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    cluster.fill(range(6000))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    node = (cluster.primary() + 1) % 3
    runs = f"{cluster.folders[node]}/store/*.run"
    need(cluster.command("rebuild", 0, f"n{node}")[0] == 0, "the rebuild was refused")
    need(wait_for(lambda: glob.glob(runs), 30) and cluster.wait_until_all_serve(30), "the rebuild did not end")
    need(wait_for(lambda: cluster.command("switchover", 0, "--to", f"n{node}")[0] == 0, 20), "no switchover")
    if not is_control:
        os.unlink(max(glob.glob(runs), key=os.path.getsize))
    verdict = cluster.command("verify", 0)[0]
    try:
        for _ in range(4):
            need(wait_for(lambda: cluster.primary() is not None, 20), "there is no primary")
            cluster.fill(range(6000))
    except (OSError, NoScene):
        pass  # The primary has gone, or has restarted in place.
    if wait_for(lambda: cluster.has_exited(node), 10):
        return True, f"verify exited with {verdict}, and then the primary exited: {cluster.log(node)[-1]}"
    need(cluster.wait_until_all_serve(30), "a node does not serve")
    return False, "no node exited, and all serve"


run(scene)
