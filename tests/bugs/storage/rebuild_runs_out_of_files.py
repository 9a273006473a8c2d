# case: B370 mended
"""A rebuild needs more open files than the node keeps back from its clients.

The nodes may open 1,024 files, so each admits 256 clients. A backup has 250 idle ones. The store is
loaded until it has over 385 runs, and the backup is rebuilt twice. Its second rebuild holds a file
open for each run of the old copy and of the new.

The promise (P67, runbooks.md): a rebuild finishes, or `status` says why not; and (configuration.md)
`max-clients` is lowered to fit the limit on open files.
The control allows 4,096 files.
"""

import os
import shutil
import time

from storage_rig import Cluster, need, run, wait_for


def count_runs(cluster: Cluster) -> int:
    archive = f"{cluster.root}/archive"
    need(cluster.command("backup", 0, archive)[0] == 0, "the archive failed")
    count = len(os.listdir(archive))
    shutil.rmtree(archive)
    return count


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(
        binary, count=2, options=("--memory", "16MiB"), threads=16, open_files=4096 if is_control else 1024
    )
    cluster.start_all()
    cluster.fill(range(60_000), size=4000)
    for first in range(60_000, 80_000, 250):
        cluster.fill(range(first, first + 250), size=4000)
        time.sleep(1)  # The merges that are due end.
        if (runs := count_runs(cluster)) > 385:
            break
    need(runs > 385, "the store has too few runs")
    primary = cluster.primary()
    backup = 1 - primary
    for attempt in ("first", "second"):
        clients = [cluster.connect(backup) for _ in range(250)]
        need(cluster.command("rebuild", primary, f"n{backup}")[0] == 0, "the rebuild was refused")
        time.sleep(0.5)
        wait_for(lambda: cluster.serves(backup) or cluster.has_exited(backup), 45)
        if not cluster.serves(backup):
            complaints = [line for line in cluster.log(backup) if "Too many open files" in line]
            need(complaints, "the rebuild is slow")
            print(cluster.command("status", primary)[1])
            fate = "exited" if cluster.has_exited(backup) else "is not rebuilt after 45 s"
            return (
                True,
                f"in its {attempt} rebuild of {runs} runs the backup {fate}; "
                f"it ran out of files {len(complaints)} times",
            )
        del clients
    return False, f"both rebuilds of {runs} runs ended"


run(scene)
