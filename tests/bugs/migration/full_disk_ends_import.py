# case: B564 mended
"""A disk that is nearly full for a moment ends an import at once, with an error that says nothing of the disk.

usage: full_disk_ends_import.py ABREAST [control]

It mounts a small disk, so it needs a mount namespace of its own. Another program fills that disk for some seconds, and
a followed write gets -TRYAGAIN. The importer means to wait five minutes. But it first reads its marks in a transaction,
whose EXEC is refused too, and its client library reports that as "Invalid response when parsing multi response".

In the control the disk is not filled.
"""

import os
import subprocess
import time

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict, wait_for
from operator_rig import own_mounts

own_mounts()
disk = os.environ.get("ABREAST_SCRATCH") or no_scene("ABREAST_SCRATCH must name a folder to mount the disk on")
os.makedirs(disk, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "none", disk], check=True)
_, cluster = new_cluster(n=2)
redis = Redis()
importer = follow(redis)
with open(f"{disk}/filler", "wb") as filler:
    if not IS_CONTROL:
        os.posix_fallocate(filler.fileno(), 0, 450 << 20)
        if not wait_for(lambda: cluster("SET", "probe", 1) != "OK"):
            no_scene("the cluster still takes writes")
    redis("SET", "key", 1)
    time.sleep(2)
    filler.truncate(0)
code = importer.cut_over()
verdict(code, f"exit {code}: {importer.lines[-1].strip()}")
