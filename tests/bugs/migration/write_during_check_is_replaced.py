# case: B478 mended
"""Without --replace, an import overwrites keys that a client wrote while it checked for clashes, and exits with 0.

usage: write_during_check_is_replaced.py ABREAST [control]

The cluster has a key, so the import first asks it about each of the file's keys. A client writes one that has been
asked about already. The cluster's watch begins only after the check, so the load thinks that nobody else has written,
and replaces the confirmed value. The manual: "A load stops at a key that somebody else has written since that check."

In the control the client writes before the import begins.
"""

import re

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
redis = Redis(options=["--enable-debug-command", "yes"])
redis.pipe([["SET", "total", "theirs"], ["SELECT", 1], ["DEBUG", "POPULATE", 1_000_000], ["SAVE"]])
cluster("SET", "older", 1)


def misses() -> int:
    return int(re.findall(rb"keyspace_misses:(\d+)", cluster("INFO", "stats"))[0])


if IS_CONTROL:
    cluster("SET", "total", "ours")
importer = Import(redis.file)
if not IS_CONTROL and not (wait_for(lambda: misses() > 50_000) and cluster("SET", "total", "ours", "NX") == "OK"):
    no_scene("the write did not come during the check")
code = importer.wait()
importer.show()
total = cluster("GET", "total")
verdict(total != b"ours", f"exit {code}; the client's key is now {total}")
