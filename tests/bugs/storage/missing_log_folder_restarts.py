# case: B703 mended
"""A node that begins a segment while `log/` is missing restarts, and so drops writes that only its memory has.

A job truncates the logs of both nodes, and removes their folders. A client's next write begins a segment.

Promise (formats.md): a truncated segment and a deleted folder are each made good.

With `control`, the folders stay.
"""

import glob
import os
import shutil

from storage_rig import Cluster, need, run, wait_for

KEYS = 1000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, nodes = Cluster(program, count=2, options=("--memory", "1GiB")), range(2)
    cluster.start_all()
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    cluster.fill(range(KEYS))
    need(wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30), "the backup is behind")
    for folder in cluster.folders:
        for path in glob.glob(f"{folder}/log/*.log"):
            os.truncate(path, 0)
        if not is_control:
            shutil.rmtree(f"{folder}/log", ignore_errors=True)

    def stops() -> list[str]:
        return [line for i in nodes for line in cluster.log(i) if "must stop" in line]

    wait_for(lambda: any(cluster.ask(i, "SET", "key:0", "new") == "OK" for i in nodes) or stops(), 30)
    for process in cluster.processes.values():
        process.terminate()
    codes = [process.wait(60) for process in cluster.processes.values()]
    if stops() or any(codes):
        return True, f"exit codes {codes}; {stops()[:1]}"
    for i in nodes:
        cluster.start(i)
    has_all = wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30)
    return not has_all or cluster.ask(0, "GET", "key:0") != b"new", f"all keys are back: {has_all}"


if __name__ == "__main__":
    run(scene)
