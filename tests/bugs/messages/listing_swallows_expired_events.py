# case: B306 mended
"""Keys expire with no `expired` event, if a script or a transaction that writes also lists keys.

1,000 sessions expire over two seconds, and a subscriber listens for that. Meanwhile another client runs
`MULTI`, `INCR`, `KEYS`, `EXEC` ten times a second. `SCAN` and `RANDOMKEY` do the same, also in a script.
Redis 7.0 sends all 1,000 events. features.md: "`expired` is sent when the primary deletes the key", with
`SORT` as the only exception. In the control the transaction has no `KEYS`.
"""

import time

import commands_rig as rig
from cluster import Cluster

COUNT = 1000
CHANNEL = "__keyevent@0__:expired"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, listener = nodes.conn(primary), nodes.conn(primary)
    assert client("CONFIG", "SET", "notify-keyspace-events", "Ex") == "OK"
    listener("SUBSCRIBE", CHANNEL)
    replies = client.pipe([["SET", f"session:{number}", 1, "PX", 500 + 2 * number] for number in range(COUNT)])
    assert set(replies) == {"OK"}, set(replies)

    listing = [] if rig.IS_CONTROL else [["KEYS", "session:*"]]
    for _ in range(300):
        assert isinstance(client.pipe([["MULTI"], ["INCR", "rounds"], *listing, ["EXEC"]])[-1], list)
        if client("DBSIZE") == 1:
            break
        time.sleep(0.1)
    assert client("DBSIZE") == 1

    client("PUBLISH", CHANNEL, "end")
    heard = list(iter(lambda: listener.read()[2], b"end"))
    is_right = len(heard) == len(set(heard)) == COUNT
    return not is_right, f"{COUNT} keys expired and were deleted, and the subscriber heard of {len(heard)}"


rig.run(scene)
