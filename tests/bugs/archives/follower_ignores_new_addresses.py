# case: B623 mended
"""A follower that resumes gives up with "its log has been trimmed", and never asks the nodes that have that log.

While the follower is stopped, two nodes move to new client addresses, and the third, which it names, gets an empty
disk and takes a copy. That node's answer has the new addresses. B539 made a plain archive use them, but an archive
that has been followed tries only those that it has saved. The manual then says to start a new folder.

Promise (archives.md): the log is trimmed only if the follower "was away for longer than --keep-log lasts on any
node that answers".

`control` leaves the addresses as they are.
"""

import shutil

from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run, wait_for
from cluster import Conn

MOVED: set[int] = set()


class Movable(Cluster):
    def port(self, i: int) -> int:
        return self.base + i + 100 * (i in MOVED)

    def address(self, i: int) -> str:
        return f"127.0.0.1:{self.port(i)}"

    def connect(self, i: int, timeout: float = 20) -> Conn:
        return Conn(self.port(i), timeout)


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    # A log that begins at 0 would be sent in place of a copy. That of a restored cluster does not.
    first, archive = Cluster(program, 7000).create(), f"{ROOT}/archive"
    first.connect(first.primary())("SET", "key", "old")
    run(program, "backup", first.address(2), f"{ROOT}/seed")
    first.destroy()
    cluster = Movable(program, 7000, options=["--keep-log", "1GiB"])
    cluster.restore(f"{ROOT}/seed")
    cluster.start_all()
    if Follower(program, cluster.address(2), archive).wait_until_following().stop():
        raise SceneFailed("the first follower has failed")

    for node in 0, 1:
        cluster.kill(node)
        MOVED.update([] if is_control else [node])
        cluster.start(node)
        cluster.wait_until_serving()
    cluster.connect(cluster.primary())("SET", "key", "new")
    run(program, "verify", cluster.address(0))  # It takes a checkpoint.
    cluster.kill(2)
    shutil.rmtree(f"{cluster.dir}/n2")
    cluster.start(2)
    cluster.wait_until_serving()
    follower = Follower(program, cluster.address(2), archive)
    wait_for("an outcome", lambda: follower.process.poll() or "Following the log" in follower.output(), 60)
    return follower.process.poll() is not None, repr(follower.output()[-350:])


if __name__ == "__main__":
    main(scene)
