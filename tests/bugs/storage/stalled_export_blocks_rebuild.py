# case: B371 mended
"""A paused `abreast export` keeps its node from ever being rebuilt.

An export from a backup is paused part of the way (Ctrl-Z, or a destination that hangs). The backup is
then rebuilt.

The promise (P67, runbooks.md): a rebuild finishes, or `status` says why not.
The control lets the export go on.
"""

import atexit
import signal
import subprocess
import time

from storage_rig import Cluster, need, run


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, count=2)
    cluster.start_all()
    cluster.fill(range(10_000), size=10_000)
    primary = cluster.primary()
    backup = 1 - primary
    export = subprocess.Popen(
        [binary, "export", f"127.0.0.1:{7000 + backup}", f"{cluster.root}/dump.rdb"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(export.kill)
    end = time.time() + 30
    while not any("sending a snapshot" in line for line in cluster.log(backup)):
        need(time.time() < end, "the export did not begin")
    if not is_control:
        export.send_signal(signal.SIGSTOP)
    need(cluster.command("rebuild", primary, f"n{backup}")[0] == 0, "the rebuild was refused")
    began = last_write = time.time()
    longest_gap = 0.0
    time.sleep(0.3)
    while not cluster.serves(backup) and time.time() < began + 90:
        if cluster.ask(primary, "SET", "probe", 1) == "OK":
            last_write = time.time()
        longest_gap = max(longest_gap, time.time() - last_write)
        time.sleep(0.2)
    took = time.time() - began
    if took < 25:
        return False, f"the rebuild took {took:.0f} s"
    print(cluster.command("status", primary)[1], *cluster.log(backup)[-4:], sep="\n")
    return (
        True,
        f"the backup served nothing for {took:.0f} s (serving now: {cluster.serves(backup)}), "
        f"and no write was taken for {longest_gap:.0f} s",
    )


run(scene)
