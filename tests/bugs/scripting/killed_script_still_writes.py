# case: B516 mended
"""`SCRIPT KILL` answers OK, and the script goes on and commits its writes.

features.md: "`SCRIPT KILL` and `FUNCTION KILL` stop the script that has run longest on that node,
once it has run for 50 ms", and "a script that is killed writes nothing". A script looks for a kill
only once in about 500 calls, however long those take. So for its first 500 the kill gets NOTBUSY,
and after its last look the kill gets OK and is ignored. Here a script deletes a key and then makes
750 calls of some milliseconds each, while an administrator sends `SCRIPT KILL` until it gets OK.
The control spends its time in Lua instead.
"""

import select
import time

import commands_rig as rig
from cluster import Cluster, enc

WORK = "for _ = 1, 1e6 do end" if rig.IS_CONTROL else "redis.call('sintercard', 2, KEYS[2], KEYS[2])"
SCRIPT = f"redis.call('del', KEYS[1]) for _ = 1, 750 do {WORK} end return 'finished'"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, admin = nodes.conn(primary, 60), nodes.conn(primary)
    assert client("SET", "precious", "data") == "OK"
    assert client("SADD", "likes", *range(30_000)) == 30_000
    client.s.sendall(enc(["EVAL", SCRIPT, 2, "precious", "likes"]))
    began = time.monotonic()
    while admin("SCRIPT", "KILL") != "OK":
        if select.select([client.s], [], [], 0.05)[0]:
            seconds = time.monotonic() - began
            assert seconds > 0.5, "the script was too quick"
            return True, f"SCRIPT KILL got NOTBUSY for all of the script's {seconds:.1f} s"
    killed = time.monotonic() - began
    reply, value = client.read(), admin("GET", "precious")
    return value is None, (
        f"SCRIPT KILL first got OK after {killed:.2f} s; after {time.monotonic() - began:.2f} s "
        f"the script answered {reply!r}, and the key has {value!r}"
    )


rig.run(scene)
