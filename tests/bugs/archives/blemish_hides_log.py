# case: B624 mended
"""Harmless damage in an archive's copy makes `check-backup` skip the log, and call a broken archive restorable.

A followed archive has a FLUSHALL in its log. One sector of an overwritten value in its copy is zeroed, and so is
the end of its log. `check-backup` says only that "no data depends on it: it can still be restored". It lists no
flush and names no last good position, and `restore` fails.

Promises: "If the only damage is in data that had been deleted or overwritten, `check-backup` fails and says so"
(archives.md). "If the log has a gap or damage, `check-backup` fails and names the last good position"
(archives.md).

`control` leaves the copy alone.
"""

import os
import time
from pathlib import Path

import layout
from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run


def zero_sector(path: Path, offset: int) -> None:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), offset // 4096 * 4096)


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, archive, old = Cluster(program, 7000, nodes=2).create(), f"{ROOT}/archive", os.urandom(100_000)
    connection = cluster.connect(cluster.primary())
    connection("SET", "photo", old)
    for at in range(0, 30_000, 200):
        connection.pipe([("SET", n, os.urandom(1000)) for n in range(at, at + 200)])
    run(program, "verify", cluster.address(0))  # It takes a checkpoint.
    connection("SET", "photo", "new")
    follower = Follower(program, cluster.address(1), archive).wait_until_following()
    connection("FLUSHALL")
    time.sleep(2)
    connection("SET", "last", 1)
    if follower.stop():
        raise SceneFailed(follower.output())

    segment = Path(layout.segments(archive)[-1])
    zero_sector(segment, segment.stat().st_size - 1)
    path = next(path for path in map(Path, layout.archived_runs(archive)) if old[50_000:50_016] in path.read_bytes())
    if not is_control:
        zero_sector(path, path.read_bytes().index(old[50_000:50_016]))
    _, checked = run(program, "check-backup", archive)
    code, _ = Cluster(program, 7200).restore(archive)
    is_told = "flushes every database" in checked and "up to position" in checked
    return not is_told, f"restore exits with {code}, and check-backup says {checked!r}"


if __name__ == "__main__":
    main(scene)
