# case: B322 mended
"""A following import is stopped in good order. Redis then makes a key last, which expires in the cluster, and somebody
writes one new key to the cluster. The import is run again. Promise (migrating.md): "If keys have been deleted by the
time you run it again, it names each one whose life the source extended in between, and exits with 1." usage:
equal_count_hides_expired_key.py ABREAST [control]   (exit 1: the bug shows; in the control nobody writes the new
key)"""

import time

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict

cluster, primary = new_cluster()
redis = Redis()
first = follow(redis)
redis("SET", "booking", "seat 7", "PX", 4000)
if first.cut_over() != 0 or redis("PERSIST", "booking") != 1:
    no_scene(f"the first run did not stop in time: {first.output}")
if not IS_CONTROL:
    primary("SET", "smoke-test", 1)
time.sleep(6)

again = Import(redis.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
again.show()
ours = primary("GET", "booking")
verdict(code == 0 and ours is None, f"exit {code}; Redis has {redis('GET', 'booking')}, and the cluster {ours}")
