# case: B641 mended
# case: B641 mended -- settled
"""The Python package applies a write twice if a `StreamingCredentialProvider` changes its user.

B613's fix notes a connection's user when it connects. But for such a provider redis-py sends a new `AUTH` on the open
connections, so the note is out of date. A script is running as `old` when the provider moves to `new`, and an admin
closes `old`'s connections. The package raises `UncertainWrite`, and its README says that to `execute` again "cannot run
it twice". But that takes a connection which is noted as `old` and is really `new`, who has other names for `ONCE`.

With `control` only the password changes. With `settled` the user has changed before the write begins. That write could
be sent again safely, as it was before B613's fix, but raises `UncertainWrite`.

usage: python_streamed_user_writes_twice.py ABREAST [control | settled]
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from redis.auth.token import SimpleToken
from redis.credentials import StreamingCredentialProvider

import abreast
from cluster import Cluster, Conn
from scenes import NoScene, main, memory_folder

BASE = 25100
SLOW = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local views, stop = redis.call('incr', KEYS[1]), now() + 3
while now() < stop do for _ = 1, 100000 do end end
return views
"""


class Provider(StreamingCredentialProvider):  # type: ignore[misc]
    def __init__(self) -> None:
        self.account = ("old", "first")
        self.callbacks: list[Callable[[Any], None]] = []

    def get_credentials(self) -> tuple[str, str]:
        return self.account

    def on_next(self, callback: Callable[[Any], None]) -> None:
        self.callbacks.append(callback)

    def on_error(self, callback: Callable[[Exception], None]) -> None:
        pass

    def is_streaming(self) -> bool:
        return True

    def move_to(self, user: str) -> None:
        self.account = (user, "second")
        for callback in self.callbacks:
            callback(SimpleToken("second", -1, 0, {"oid": user}))


def scene(program: str, is_control: bool) -> tuple[object, str]:
    users, provider, is_settled = Path(memory_folder()) / "users", Provider(), "settled" in sys.argv[2:]
    users.write_text("old read-write first\nold read-write second\nnew read-write second\nroot admin third\n")
    Cluster(program, BASE, extra=["--users-file", str(users)])
    addresses = [f"127.0.0.1:{BASE + i}" for i in range(3)]
    cluster = abreast.Cluster(addresses, credential_provider=provider, timeout=30, socket_timeout=20)
    cluster.session().set("ready", 1)
    assert cluster.primary
    admin = Conn(int(cluster.primary.address.split(":")[1]))
    admin("AUTH", "root", "third")
    with ThreadPoolExecutor(2) as pool:
        # This leaves two connections in the pool.
        list(pool.map(lambda _: cluster.session().blpop("jobs", 1), range(2)))
        if is_settled:
            provider.move_to("new")
        block = cluster.session().block()
        block.eval(SLOW, 1, "views")
        write = pool.submit(block.execute)
        time.sleep(1)
        if not is_settled:
            provider.move_to("old" if is_control else "new")
        if write.done() or not admin("CLIENT", "KILL", "USER", "new" if is_settled else "old"):
            raise NoScene("the write's connection was not closed")
        is_uncertain = isinstance(write.exception(), abreast.UncertainWrite)
        if is_uncertain and not is_settled:
            # Another thread has the newest connection meanwhile.
            pool.submit(cluster.session().blpop, "jobs", 2)
            time.sleep(0.5)
            with suppress(abreast.UncertainWrite):
                block.execute()
    time.sleep(3)
    views = int(admin("GET", "views"))
    return views != 1 or (is_settled and is_uncertain), f"it counted {views} times, and UncertainWrite: {is_uncertain}"


main(scene)
