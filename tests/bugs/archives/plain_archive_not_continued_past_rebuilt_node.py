# case: B539 mended
"""A plain archive cannot be continued through a node that has had a new disk, though the others have all the log.

An archive is made. A backup then gets an empty disk, and takes a copy. `backup --follow` on the archive, with that
backup's address, exits at once with "its log has been trimmed", for which the manual says to start a new folder. It
has asked no other node, although the answer names them all. So the writes since the archive are given up needlessly.

Promise (archives.md): "It can also continue a plain archive, if the nodes still have the log since then." It is
trimmed only if it was away for longer than the log lasts "on any node that answers".

`control` names the other backup.
"""

import shutil

from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, archive = Cluster(program, 7000, options=["--keep-log", "1GiB"]).create(), f"{ROOT}/archive"
    connection = cluster.connect(cluster.primary())
    connection("SET", "key", "old")
    code, text = run(program, "backup", cluster.address(2), archive)
    if code:
        raise SceneFailed(text)
    # A log that begins at 0 would be sent in place of a copy. That of a restored cluster does not.
    cluster.destroy()
    cluster = Cluster(program, 7000, options=["--keep-log", "1GiB"])
    cluster.restore(archive)
    shutil.rmtree(archive)
    cluster.start_all()
    run(program, "backup", cluster.address(2), archive)
    cluster.connect(cluster.primary())("SET", "key", "new")
    run(program, "verify", cluster.address(0))  # It takes a checkpoint.
    cluster.kill(2)
    shutil.rmtree(f"{cluster.dir}/n2")
    cluster.start(2)
    cluster.wait_until_serving()
    follower = Follower(program, cluster.address(1 if is_control else 2), archive)
    wait_for("an outcome", lambda: follower.process.poll() or "Following the log" in follower.output())
    return follower.process.poll() is not None, follower.output()


if __name__ == "__main__":
    main(scene)
