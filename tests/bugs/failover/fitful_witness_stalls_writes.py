# case: B608 mended
"""Two nodes have a coordinator that takes a watermark only once a second, as a shared etcd does at its limit.

Each of those made writes wait for a witness again, so they stopped for half of every second. And the warning came and
went, so no alert fired. Writes should go on, and `status` should keep saying that they have no witness.

With `control`, the coordinator takes no watermark at all.
"""

import glob
import os
import threading
import time

from zones_rig import Cluster, NoScene, main, wait_for


def refuse_watermarks(folder: str, is_fitful: bool) -> None:
    while True:
        os.rename(folder, f"{folder}.{time.monotonic_ns()}")
        try:
            os.mknod(folder)
        except FileExistsError:
            continue
        time.sleep(0.85 if is_fitful else 600)
        os.remove(folder)
        os.makedirs(folder, exist_ok=True)
        time.sleep(0.15)


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"))
    client = cluster.conn(cluster.settle())
    (folder,) = wait_for(lambda: glob.glob(f"{cluster.dir}/coordinator/watermark-*"), 5, "watermark")
    threading.Thread(target=refuse_watermarks, args=(folder, not control), daemon=True).start()
    began, stalls, silences = time.monotonic(), 0, 0
    while (sent := time.monotonic()) < began + 12:
        if client("SET", "key", 1) != "OK":
            raise NoScene("a write was refused")
        if sent > began + 4:
            stalls += time.monotonic() - sent > 0.4
            silences += b"neither a second backup" not in client("ABREAST", "STATUS")
        time.sleep(0.01)
    return stalls >= 4 or silences > 0, f"in 8 s, {stalls} writes stalled, and the warning was missing {silences} times"


main(scene)
