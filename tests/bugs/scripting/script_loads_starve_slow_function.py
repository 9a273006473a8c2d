# case: B433 mended
"""While other clients load scripts, a slow function that writes is run eight times and then refused, on every try.

No fault. Workers connect ten times a second, and each loads the application's 200 scripts, which the node already
has. Another client calls a function of about 0.4 s that increments a key which nobody else touches. No library and no
key of the call changes, yet it gets `-TRYAGAIN` each time.

Promises: "Scripts run in parallel. A slow one runs on a thread of its own" (features.md), and a slow write that lost
its first run reserves its keys, so that it then succeeds (limits.md).

usage: script_loads_starve_slow_function.py ABREAST [control]   (control: the workers send SCRIPT EXISTS instead)
"""

import threading
import time

from clocks_rig import judge
from cluster import Cluster, Err

LIBRARY = """#!lua name=reports
redis.register_function('tally', function(keys)
  local sum = 0
  for i = 1, 4e7 do sum = sum + i end
  return redis.call('INCR', keys[1])
end)"""
LOADS = [("SCRIPT", "LOAD", f"return {n}") for n in range(200)]
CONTROL = [("SCRIPT", "EXISTS", f"{n:040}") for n in range(200)]


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000)
    primary = cluster.ready()
    caller, stop = cluster.conn(primary, 60), threading.Event()
    assert caller("FUNCTION", "LOAD", LIBRARY) == b"reports"
    assert not any(isinstance(it, Err) for it in caller.pipe(LOADS))

    def connect_workers() -> None:
        while not stop.wait(0.1):
            cluster.conn(primary, 60).pipe(CONTROL if is_control else LOADS)

    workers = threading.Thread(target=connect_workers, daemon=True)
    workers.start()
    replies = []
    for _ in range(3):
        began = time.monotonic()
        replies.append(caller("FCALL", "tally", 1, "total"))
        print(f"FCALL gave {replies[-1]!r} after {time.monotonic() - began:.1f} s")
    stop.set()
    workers.join()
    return any(isinstance(it, Err) for it in replies)


judge(shows)
