"""Recorded clients that create, delete, flush and swap keys, and others that count and list them on every node.

A set of keys is a number whose bit N stands for the key `k:N`. Each writer has keys of its own, and one client sends
all flushes and swaps. Every client sends one block at a time, under ONCE until it is answered. The key `era` counts the
flushes and swaps, and each writer's block reads it. So the replies give the order of all writes that do not commute.
"""

import contextlib
import time
from typing import Any

from .clients import Recorder
from .queue_clients import Client, Command
from .wire import Error

DATABASES, WRITERS, KEYS_EACH = (0, 1, 2), 3, 10_000
EXPIRING_DATABASE, ERA_DATABASE = 9, 15
ONCE_STRIDE = 256  # so few replies are remembered, and FLUSHALL can write them all again


def key_set(names: list[str]) -> dict[str, Any]:
    """How a list of keys is recorded. `others` are those that no writer makes."""
    bits = bytearray(b"0" * WRITERS * KEYS_EACH)
    for name in names:
        if name.startswith("k:"):
            bits[~int(name[2:])] = ord("1")
    return dict(keys=f"{int(bits, 2):x}", count=len(names), others=[n for n in names if not n.startswith("k:")][:5])


class KeyspaceClient(Client):
    pending: tuple[list[Command], dict[str, Any]] | None = None

    def begin(self, commands: list[Command], **effect: object) -> None:
        number = next(self.numbers) + 1
        block = [("MULTI",), *commands, ("AT", 0, 5000, "ONCE", self.name, number * ONCE_STRIDE, "EXEC")]
        self.pending = block, dict(effect, number=number)

    def send_pending(self) -> None:
        if self.pending and self.request("change", self.pending[0], list, **self.pending[1]):
            self.pending = None

    def change_keys(self, writer: int) -> None:
        action = self.random.choice(["create"] * 5 + ["delete", "expire", "move"])
        size = self.random.choice([1, 10, 100, 1000] if action in ("create", "delete") else [1, 10, 50])
        first = writer * KEYS_EACH + self.random.randrange(KEYS_EACH - size)
        keys, (database, target) = [f"k:{n}" for n in range(first, first + size)], self.random.sample(DATABASES, 2)
        commands: list[Command] = [(self.random.choice(["DEL", "UNLINK"]), *keys)]
        if action == "create":
            # The first becomes a large collection with a deadline, which is stored in parts but counts as one key.
            commands = [("MSET", *(word for key in keys for word in (key, self.random.randbytes(1500))))]
            commands += [("DEL", keys[0]), ("SADD", keys[0], *range(300)), ("EXPIRE", keys[0], 36_000)]
        elif action != "delete":
            commands = [("MOVE", key, target) if action == "move" else ("PEXPIREAT", key, 1) for key in keys]
        commands += [("SELECT", EXPIRING_DATABASE), ("SET", keys[0], 1, "PX", self.random.choice([50, 500, 3000]))]
        reads: list[Command] = [("SELECT", ERA_DATABASE), ("GET", "era"), ("SELECT", database), ("EXISTS", *keys)]
        self.begin(reads + commands, action=action, database=database, target=target, first=first, size=size)

    def flush_or_swap(self, era: int, actions: list[str]) -> None:
        action, (database, target) = self.random.choice(actions), self.random.sample(DATABASES, 2)
        arguments = (database, target) if action == "SWAPDB" else self.random.choice([(), ("ASYNC",), ("SYNC",)])
        commands: list[Command] = [("SELECT", database), (action, *arguments)]
        commands += [("SELECT", ERA_DATABASE), ("SET", "era", era)]
        self.begin(commands, action=action, database=database, target=target)

    def read(self, kind: str, database: int, least: int, *command: object, **fields: object) -> Any:
        def result(reply: Any) -> dict[str, Any]:
            position, value = reply
            if kind == "page":
                return dict(key_set(value[1]), position=position, cursor=value[0])
            return dict(key_set(value) if kind == "keys" else dict(count=value), position=position)

        if isinstance(reply := self.connection("SELECT", database), Error):
            raise ConnectionRefusedError(reply)
        return self.request(kind, [("AT", least, 2000, *command)], result, database=database, **fields)

    def count_and_list(self) -> None:
        for _ in range(10):
            self.read("size", self.random.choice(DATABASES), 0, "DBSIZE")
            self.rest(0.01)
        self.read("keys", self.random.choice(DATABASES), 0, "KEYS", "*")

    def scan(self, stop: Any) -> None:
        """One whole scan, which takes its cursor and its position to any node for each page."""
        database, name = self.random.choice(DATABASES), f"{self.name}/{next(self.numbers)}"
        cursor, position, count = None, 0, self.random.choice([1000, 5000, 20_000])
        while cursor != "0" and not stop.wait(0.01):
            with contextlib.suppress(OSError), self.connect(self.random.randrange(self.settings["nodes"]), 3):
                if page := self.read("page", database, position, "SCAN", cursor or 0, "COUNT", count, scan=name):
                    cursor, position = page["cursor"], page["position"]

    def finish(self) -> None:
        """Sends the pending block to the primary until it is answered. The judge notices if it never is."""
        end = time.time() + 180
        while self.pending and time.time() < end:
            node = self.access.named_primary(self.random.randrange(self.settings["nodes"]))
            if node is not None:
                with contextlib.suppress(OSError), self.connect(node):
                    self.send_pending()
            self.rest(0.02)


def keyspace_process(role: str, number: int, folder: str, access: Any, settings: Any, stop: Any, fault: Any) -> None:
    """The event `fault` is set as a fault begins, so that a flush can meet it."""
    client = KeyspaceClient(f"{role}{number}", Recorder(f"{folder}/history-{role}{number}.jsonl"), access, settings)
    era = 0
    try:
        while not stop.is_set():
            if role == "reader":
                client.repeat(lambda _: client.count_and_list(), number, stop)
            elif role == "scanner":
                client.scan(stop)
            elif role == "writer":
                client.change_keys(number)
            else:
                at_fault, era = fault.wait(client.random.expovariate(1 / 3)), era + 1
                fault.clear()
                client.flush_or_swap(era, ["FLUSHALL", "FLUSHDB"] + ([] if at_fault else ["FLUSHDB", "SWAPDB"] * 3))
            client.finish()
    except Exception as error:
        client.note("client_bug", text=repr(error))
        raise
