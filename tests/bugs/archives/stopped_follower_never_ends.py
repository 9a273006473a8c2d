# case: B443 mended
"""A follower that is behind never ends after SIGTERM, though it has long had every write from before the signal.

archives.md: when it is stopped, "it fetches the rest of the log, and says what the archive covers. It exits with 0
only if it has every write that was acknowledged before you stopped it."

The follower's links carry 4 MB/s. A client writes 6 MB/s, and after 4 s the follower gets SIGTERM. What it lacks then
takes it 3 s. The client goes on writing. After 25 s the script looks whether the follower has ended.
With `control` the client writes 1 MB/s.
"""

import contextlib
import os
import re
import subprocess
import threading
import time

import archives_rig as rig

VALUE_BYTES = 100_000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000, nodes=2), f"{rig.ROOT}/archive"
    rig.run(program, "init", "--coordinator", cluster.url, "--members", cluster.members)
    for i in cluster.nodes:
        rig.Link(7050 + i, 7000 + i, rate=4e6)
        cluster.options = ["--advertise", f"127.0.0.1:{7050 + i}"]
        cluster.start(i)
    primary = cluster.wait_until_serving().primary()
    follower = rig.Follower(program, "127.0.0.1:7051", archive).wait_until_following()

    def write() -> None:
        client, due = cluster.connect(primary), time.time()
        with contextlib.suppress(OSError):
            while True:
                client("SET", "picture", os.urandom(VALUE_BYTES))
                due += VALUE_BYTES / (1e6 if is_control else 6e6)
                time.sleep(max(0, due - time.time()))

    threading.Thread(target=write, daemon=True).start()
    time.sleep(4)
    follower.process.terminate()
    began, info = time.time(), cluster.connect(primary)("INFO", "replication")
    stopped_at = int(re.findall(rb"readable_position:(\d+)", info)[0])
    try:
        code = follower.process.wait(25)
    except subprocess.TimeoutExpired:
        print(follower.output())
        end = int(re.findall(r"covers positions \d+ to (\d+)", rig.run(program, "check-backup", archive)[1])[0])
        if end < 2 * stopped_at:
            raise rig.SceneFailed("the follower is too slow to tell") from None
        return True, f"25 s after SIGTERM at position {stopped_at} the follower still runs, and has reached {end}"
    return False, f"the follower exited with {code} after {time.time() - began:.1f} s"


rig.main(scene)
