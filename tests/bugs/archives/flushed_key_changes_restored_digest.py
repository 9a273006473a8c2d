# case: B708 mended
"""A restored cluster's digest changes at the deadline of a key that had been flushed before the restored point.

FLUSHDB leaves its keys for a later sweep, which a restored cluster puts off. But their entries in the expiry index fall
due, and are taken for expired keys. Should (archives.md): "Until a client writes or a key expires, it prints the
same digest as the restore did." With `control`, the flushed key has no deadline.
usage: flushed_key_changes_restored_digest.py ABREAST [control]   (exit 1: the bug shows)"""

import re
import time

from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run, wait_for

TTL = 12


def scene(program: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7300, nodes=2).create()
    primary, archive = cluster.primary(), f"{ROOT}/archive"
    client = cluster.connect(primary)
    client("SET", "album", 1)
    follower = Follower(program, cluster.address(primary), archive).wait_until_following()
    due = time.time() + TTL
    client("SELECT", 1)
    client("SET", "session", "ann", *([] if control else ["EX", TTL]))
    position = client("AT", 0, 0, "FLUSHDB")[0]
    restored = Cluster(program, 7400, nodes=2)

    def restore() -> list[str]:
        code, said = restored.restore(archive, "--until", position)
        return [] if code else re.findall(r"digest (\w+)", said)

    digest = wait_for("a restore", restore)[-1]
    follower.stop()
    cluster.destroy()
    restored.start_all()
    first = run(program, "verify", restored.address(0))[1]
    if digest not in first or time.time() > due:
        raise SceneFailed(f"the restore printed {digest}, and the first verify {first}")
    time.sleep(due + 3 - time.time())
    code, later = run(program, "verify", restored.address(0))
    if code:
        raise SceneFailed(later)
    keys = restored.connect(0)("INFO", "keyspace").split()
    return digest not in later, f"the restore printed {digest}, and verify now {later.splitlines()[1]}; {keys}"


main(scene)
