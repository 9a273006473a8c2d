# case: B613 mended
"""The Python package applies a write twice if its credentials change to another user before it resends that write.

Its README: "A write that may have happened is sent again under ONCE, so it counts exactly once", and it takes
`redis.Redis`'s options. Here that is a `credential_provider`, which is rotated between two users, as secret managers
do. Open connections go on as the old user. When its line is then removed from the users file, the node closes those in
mid-write. The package resends on new connections, as the new user. But each user has its own `ONCE` names.

usage: python_new_user_writes_twice.py ABREAST [control]   (control: only the password changes, not the user's name)
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import redis

import abreast
from cluster import Cluster
from scenes import main, memory_folder

BASE, THREADS, ROTATIONS = 25100, 16, 4


def scene(program: str, is_control: bool) -> tuple[object, str]:
    folder, has_ended = Path(memory_folder()), Event()
    accounts = [("app" if is_control else f"app{turn % 2}", f"secret{turn}") for turn in range(ROTATIONS + 1)]

    def give_users(users: list[tuple[str, str]]) -> None:
        (folder / "new").write_text("".join(f"{name} read-write {password}\n" for name, password in users))
        os.rename(folder / "new", folder / "users")

    give_users(accounts[:2])
    Cluster(program, BASE, extra=["--users-file", str(folder / "users")])
    provider = redis.UsernamePasswordCredentialProvider(*accounts[0])
    cluster = abreast.Cluster([f"127.0.0.1:{BASE + i}" for i in range(3)], credential_provider=provider, timeout=30)

    def extra_increments(key: str) -> int:
        session, calls = cluster.session(), 0
        while not has_ended.is_set():
            with suppress(abreast.UncertainWrite):
                session.incr(key)
            calls += 1
        return max(0, int(session.get(key).value) - calls)

    cluster.session().set("ready", 1)
    with ThreadPoolExecutor(THREADS) as pool:
        counts = pool.map(extra_increments, [f"views:{i}" for i in range(THREADS)])
        time.sleep(1)
        for turn in range(1, ROTATIONS + 1):
            provider.username, provider.password = accounts[turn]
            give_users(accounts[turn : turn + 2])
            time.sleep(4)
        has_ended.set()
    extra = sum(counts)
    return extra, f"{extra} increments were applied twice"


main(scene)
