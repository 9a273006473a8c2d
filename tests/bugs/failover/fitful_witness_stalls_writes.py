# case: B608 mended
# case: B608 mended -- control
"""Two nodes have a coordinator that takes a watermark only once a second, as a shared etcd does at its limit.

Writes used to go on without a witness, and each watermark made them wait again. Now they need one. So each write
should be answered, and be acknowledged only once a watermark covers it. The others are refused, and `status` says
why. Once the coordinator keeps up again, so should writes.

With `control`, the coordinator takes no watermark at all, so no write may be acknowledged, and the warning stays.
"""

import glob
import os
import threading
import time

from waits import NO_WITNESS
from zones_rig import Cluster, Err, main, wait_for


class Fitful:
    def __init__(self, folder: str, refusal_seconds: float) -> None:
        self.folder, self.refusal_seconds = folder, refusal_seconds
        self.moving, self.is_over = threading.Lock(), threading.Event()
        self.thread = threading.Thread(target=self.refuse_watermarks, daemon=True)
        self.thread.start()

    def refuse_watermarks(self) -> None:
        while not self.is_over.is_set():
            with self.moving:
                os.rename(self.folder, f"{self.folder}.{time.monotonic_ns()}")
            try:
                os.mknod(self.folder)
            except FileExistsError:
                continue
            self.is_over.wait(self.refusal_seconds)
            os.remove(self.folder)
            os.makedirs(self.folder, exist_ok=True)
            time.sleep(0.15)

    def watermark(self) -> int:
        with self.moving:
            return max(int(path.rpartition("-")[2]) for path in glob.glob(f"{self.folder}*/*-*"))


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"))
    primary = cluster.settle()
    (folder,) = wait_for(lambda: glob.glob(f"{cluster.dir}/coordinator/watermark-*"), 5, "watermark")
    coordinator = Fitful(folder, 600 if control else 0.85)
    began, saved, refused, unwitnessed = time.monotonic(), 0, 0, 0
    warnings: list[bool] = []

    def watch_status() -> None:
        watcher = cluster.conn(primary)
        time.sleep(4)
        while time.monotonic() < began + 12:
            warnings.append(NO_WITNESS.encode() in watcher("ABREAST", "STATUS"))
            time.sleep(0.02)

    threading.Thread(target=watch_status, daemon=True).start()
    while time.monotonic() < began + 12:
        reply = cluster.ask(primary, "AT", 0, 0, "SET", "key", 1, timeout=10)
        if not isinstance(reply, Err):
            saved += 1
            unwitnessed += reply[0] > coordinator.watermark()
        elif reply.startswith(("NOREPLICAS", "UNCERTAIN")):
            refused += 1
        else:
            return True, f"a write got {reply}"
        time.sleep(0.01)
    coordinator.is_over.set()
    coordinator.thread.join()
    has_resumed = wait_for(cluster.primary, 10)
    seen = f"{saved} writes were saved, {unwitnessed} with no witness, and {refused} refused. "
    seen += f"`status` warned {sum(warnings)} times of {len(warnings)}"
    is_explained = bool(warnings) and all(warnings)
    return unwitnessed or not (is_explained and has_resumed and (saved or control)), seen


main(scene)
