# case: B453 mended
"""An archive fails if its node is rebuilt meanwhile, since runs that are not kept open are then looked for by name.

archives.md: "Until it ends, the node keeps the files that it is sending".

The nodes may open 384 files, so a store keeps 48 runs open. A backup that was once rebuilt has more. While it sends an
archive, the data changes and the backup is rebuilt again. The control allows 8,192 files.
"""

import glob
import subprocess

import layout
from storage_rig import Cluster, need, run, wait_for


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, options=("--memory", "16MiB"), open_files=8192 if is_control else 384)
    cluster.start_all()
    primary = cluster.primary()
    backup, archive = (primary + 1) % 3, f"{cluster.root}/archive"

    def rebuild(count: int) -> None:
        need(cluster.command("rebuild", primary, f"n{backup}")[0] == 0, "the rebuild was refused")
        need(wait_for(lambda: len(glob.glob(f"{cluster.folders[backup]}/kept/store*")) == count, 20), "no rebuild")
        need(cluster.wait_until_all_serve(20), "the backup does not serve")

    cluster.fill(range(6000), size=10_000)
    rebuild(1)
    runs = len(layout.runs(cluster.folders[backup]))
    need(runs > 56, f"there are only {runs} runs")
    words = [binary, "backup", f"127.0.0.1:{7000 + backup}", archive, "--rate", "2MiB"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as tool:
        need(wait_for(lambda: layout.archived_runs(archive), 10), "the archive did not begin")
        cluster.fill(range(6000), size=10_001)
        rebuild(2)
        text = tool.communicate()[0].strip()
    return tool.returncode != 0, f"the archive of {runs} runs exited with {tool.returncode}: {text.splitlines()[-1]}"


run(scene)
