# case: B560 mended
"""A restored cluster keeps its digest through a failover and a restart, and deletes flushed keys after its first write.

The archive is taken just after a FLUSHDB, whose keys are deleted in the background. Deleting them at once changed the
digest (archives.md). Never deleting them would keep their room.
"""

import re
import time

import archives_rig as rig


def scene(program: str, _: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000, nodes=2).create(), f"{rig.ROOT}/archive"
    client = cluster.connect(cluster.primary())
    client.pipe([("SET", "stays", 1), ("SELECT", 1), *[("SET", n, n) for n in range(1000)]])
    follower = rig.Follower(program, cluster.address(0), archive).wait_until_following()
    flush = client("AT", 0, 0, "FLUSHDB")[0]
    follower.stop()
    cluster.destroy()

    restored = rig.Cluster(program, 7100, nodes=2)
    digest = re.findall(r"digest (\w+)", restored.restore(archive, "--until", flush)[1])[-1]

    def has_digest() -> bool:
        time.sleep(1.5)
        code, text = rig.run(program, "verify", restored.address(0))
        if code:
            raise rig.SceneFailed(text)
        return digest in text

    restored.start_all()
    rig.wait_for("a switchover", lambda: rig.run(program, "switchover", restored.address(0), "--to", "n1")[0] == 0)
    kept = [has_digest()]
    for i in restored.nodes:
        restored.kill(i)
    restored.start_all()
    kept.append(has_digest())
    # This write leaves the data as it was.
    restored.connect(restored.primary()).pipe([("SET", "stays", 2), ("SET", "stays", 1)])
    kept.append(all(has_digest() for _ in range(8)))
    return kept != [True, True, False], f"the same digest after a switchover, a restart and a write: {kept}"


rig.main(scene)
