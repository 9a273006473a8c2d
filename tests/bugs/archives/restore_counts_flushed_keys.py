# case: B338 mended
# case: B560 mended -- digest
"""A restore to just after a flush prints the flushed keys as restored, and a digest that `verify` never gives.

archives.md, Undoing a FLUSHALL: "Check the number of keys that it prints", which is the operator's guard against
a point that is too late. And `verify`, "until a client writes or a key expires, prints the same digest as the restore".

Writers have used ONCE, so FLUSHALL deletes in the background. The archive is restored to the flush's own position, one
too late. With `control` the writers do not use ONCE. With `digest`, the digest is judged too.
"""

import re
import sys
import time
from typing import Any

import archives_rig as rig

KEYS, CLIENTS = 30_000, 30


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive"
    primary = cluster.primary()
    client = cluster.connect(primary)
    follower = rig.Follower(program, cluster.address(primary), archive).wait_until_following()
    for writer in range(CLIENTS):

        def once(n: int, writer: int = writer) -> Any:
            return () if is_control else ("ONCE", f"writer-{writer}", n + 1)

        client.pipe([(*once(n), "SET", f"key:{writer}:{n}", n) for n in range(KEYS // CLIENTS)])
    flush, _ = client("AT", 0, 0, "FLUSHALL")
    follower.stop()
    cluster.destroy()

    restored = rig.Cluster(program, 7100, nodes=2)
    code, text = restored.restore(archive, "--until", flush)
    print(text)
    if code:
        raise rig.SceneFailed("the restore failed")
    printed, digest = int(re.findall(r"(\d+) keys", text)[-1]), re.findall(r"digest (\w+)", text)[-1]
    keys = restored.connect(restored.start_all().primary())("DBSIZE")
    time.sleep(2)
    print(verified := rig.run(program, "verify", restored.address(0))[1])
    return printed != keys or ("digest" in sys.argv and digest not in verified), (
        f"the restore printed {printed} keys, and the cluster has {keys}; "
        f"verify prints {'the same' if digest in verified else 'another'} digest"
    )


rig.main(scene)
