# case: B697 mended
"""`verify` differs from a restore's digest, though no client has written and no key has expired.

usage: renewed_key_changes_restored_digest.py ABREAST [control]

A key is renewed by a little and then for an hour, so its entry in the expiry index stays at its first deadline.
That passes after the archive is made. In the control the key gets its hour at once.
Another key then really expires, and must be deleted with no client's write.
"""

import re
import shutil
import subprocess
import time

from moving_rig import ABREAST, CLUSTER_PORT, IS_CONTROL, new_cluster, no_scene, verdict, wait_for

FIRST_MS, OTHER_MS = 10_000, 22_000

cluster, client = new_cluster(n=2)
due = time.time() + FIRST_MS / 1000
renewals: list[int] = [3_600_000] if IS_CONTROL else [FIRST_MS, FIRST_MS + 200, 3_600_000]
client("SET", "session", "ann")
for ms in renewals:
    client("PEXPIRE", "session", ms)
client("SET", "other", 1, "PX", OTHER_MS)
archive = f"{cluster.dir}/archive"
if cluster.cli("backup", 0, archive)[0] or time.time() > due - 1:
    no_scene("no archive was made in time")
for i in range(2):
    cluster.kill(i)
    shutil.rmtree(f"{cluster.dir}/n{i}")
cluster.url += "-2"
members = ",".join(f"n{i}=127.0.0.1:{CLUSTER_PORT + 10 + i}" for i in range(2))
place = ["--dir", f"{cluster.dir}/n0", "--coordinator", cluster.url, "--members", members]
said = subprocess.run([ABREAST, "restore", archive, *place], check=True, capture_output=True, text=True).stdout
digest = re.findall(r"digest (\w+)", said)[-1]
for i in range(2):
    cluster.start(i)
if not wait_for(lambda: cluster.cli("verify", 0)[0] == 0):
    no_scene("the restored cluster does not come up")
time.sleep(max(0, due + 2 - time.time()))
code, found = cluster.cli("verify", 0)
if code or cluster.conn(0)("GET", "session") != b"ann":
    no_scene(f"the key has gone, or verify fails: {found}")
if time.time() > due + (OTHER_MS - FIRST_MS) / 1000:
    no_scene("the other key has expired already")
is_swept = wait_for(lambda: cluster.conn(0)("DBSIZE") == 1, 40)
verdict(
    digest not in found or not is_swept,
    f"the restore printed {digest}, and verify {found.splitlines()[1]}; the other key was deleted: {is_swept}",
)
