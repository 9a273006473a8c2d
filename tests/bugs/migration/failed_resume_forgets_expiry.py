# case: B323 mended
"""A following import is stopped in good order. Redis then makes a key last, which expires in the cluster. The next
run fails as it starts, since Redis is at `maxclients`. The run after that succeeds.
Promise (migrating.md): "If keys have been deleted by the time you run it again, it names each one whose life the
source extended in between, and exits with 1."
usage: failed_resume_forgets_expiry.py ABREAST [control]   (exit 1: the bug shows; the control has no failed run)"""

import time
from typing import Any

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict


def run_again() -> Any:
    importer = Import(redis.url, "--follow")
    code = importer.cut_over() if importer.follows(20) or not importer.has_ended() else importer.wait()
    importer.show()
    return code


cluster, primary = new_cluster()
redis = Redis()
first = follow(redis)
redis("SET", "booking", "seat 7", "PX", 4000)
if first.cut_over() != 0 or redis("PERSIST", "booking") != 1:
    no_scene(f"the first run did not stop in time: {first.output}")
time.sleep(6)
if not IS_CONTROL:
    redis("CONFIG", "SET", "maxclients", 2)  # This connection, and the import's link.
    run_again()
    redis("CONFIG", "SET", "maxclients", 100)

code, ours = run_again(), primary("GET", "booking")
verdict(code == 0 and ours is None, f"exit {code}; Redis has {redis('GET', 'booking')}, and the cluster {ours}")
