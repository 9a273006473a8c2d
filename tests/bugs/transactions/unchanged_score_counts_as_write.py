# case: B286 mended
"""After a sorted set was renamed or copied, a `ZADD` that leaves a score as it is counts as a write.

It answers 0 with `CH`, yet subscribers get a `zadd` event, and another client's `EXEC` returns nil.
Redis does neither. features.md: "The letters and events are those of Redis 7.0". compatibility.md
lists the cases in which `EXEC` returns nil without a real change, and this is not among them.
The control builds the set under its final name.
"""

import commands_rig as rig
from cluster import Cluster


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    writer, watcher, listener = (nodes.conn(primary) for _ in range(3))
    rows = [word for score in range(1, 21) for word in (score, f"member{score}")]
    assert writer("ZADD", "board" if rig.IS_CONTROL else "draft", *rows) == 20
    assert rig.IS_CONTROL or writer("RENAME", "draft", "board") == "OK"
    assert writer("CONFIG", "SET", "notify-keyspace-events", "Kz") == "OK"
    listener("SUBSCRIBE", "__keyspace@0__:board")
    assert watcher("WATCH", "board") == "OK"

    assert writer("ZADD", "board", "CH", 5, "member5") == 0

    ran = watcher.pipe([["MULTI"], ["SET", "other", 1], ["EXEC"]])[-1]
    writer("PUBLISH", "__keyspace@0__:board", "end")
    events = list(iter(lambda: listener.read()[2], b"end"))
    return ran is None or bool(events), f"ZADD CH changed 0 members; EXEC gave {ran}, and the events were {events}"


rig.run(scene)
