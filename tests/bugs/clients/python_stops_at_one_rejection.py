# case: B597 mended
"""The Python package raises `AuthenticationError` for half of its reads if one backup does not know its password.

That backup's file of users is out of date. The other backup and the primary would serve every read. The package's
README says that a node that refuses is passed over. A password that no node knows must still be reported at once.

With `control` every node knows the password.

usage: python_stops_at_one_rejection.py ABREAST [control]
"""

import time
from collections.abc import Callable
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

import abreast
from cluster import Cluster
from scenes import NoScene, main

ADDRESSES = [f"127.0.0.1:{7000 + i}" for i in range(3)]


class WithUsers(Cluster):
    def set_password(self, node: int, password: str) -> None:
        Path(f"{self.dir}/users{node}").write_text(f"default admin {password}\n")

    def start(self, i: int) -> None:
        self.set_password(i, "new-password")
        self.extra = ["--users-file", f"{self.dir}/users{i}"]
        super().start(i)


def count_rejections(read: Callable[[str], object], reads: int) -> int:
    rejections = 0
    for _ in range(reads):
        try:
            read("album")
        except redis.AuthenticationError:
            rejections += 1
        time.sleep(0.1)
    return rejections


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    nodes = WithUsers(program, 7000)
    cluster = abreast.Cluster(ADDRESSES, password="new-password", timeout=60)
    cluster.session().set("album", 1)
    assert cluster.primary
    backup = (ADDRESSES.index(cluster.primary.address) + 1) % 3
    if not is_control:
        nodes.set_password(backup, "old-password")
        direct = redis.Redis("127.0.0.1", 7000 + backup, password="new-password", retry=Retry(NoBackoff(), 1))
        if not any(count_rejections(direct.echo, 1) for _ in range(300)):
            raise NoScene("the backup did not reload its users")
    sessions = [abreast.Cluster(ADDRESSES, password=it).session() for it in ("new-password", "no-password")]
    right, wrong = (count_rejections(session.get, 20) for session in sessions)
    return (right, wrong) != (0, 20), f"of 20 reads, {right} failed with the right password, and {wrong} with another"


main(scene)
