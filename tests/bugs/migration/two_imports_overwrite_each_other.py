# case: B455 mended
"""Two imports at once, neither with --replace, write the same key, and both exit with 0.

usage: two_imports_overwrite_each_other.py ABREAST [control]

Two Redis servers are merged into one cluster. While the large one is being loaded (here it is paused), the small one is
imported, with exit 0. It has a key that the large one has yet to write. The first import then overwrites that key, and
exits with 0 too. In the control the small one goes first, and the large one is refused.
"""

import signal

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
redis, small = Redis(), Redis(port=REDIS_PORT + 1)
redis("EVAL", "for i = 1, 1000 do for j = 1, 2500 do redis.call('RPUSH', 'list:' .. i, j) end end", 0)
names = [f"list:{number}" for number in range(1, 1001)]
if not IS_CONTROL:
    first = Import(redis.url)
    wait_for(lambda: cluster("DBSIZE") > 0)
    first.process.send_signal(signal.SIGSTOP)
    wait_for(lambda: False, 2)
name = next((name for name in names if not cluster("EXISTS", name)), None) or no_scene("the load was too quick")
small("RPUSH", name, "small")
if Import(small.url).wait() != 0:
    verdict(False, "the second import is refused")
if IS_CONTROL:
    first = Import(redis.url)
first.process.send_signal(signal.SIGCONT)
code = first.wait()
first.show()
value = cluster("LRANGE", name, 0, 2)
verdict(code == 0, f"the imports exit with 0 and {code}, and {name} starts with {value}")
