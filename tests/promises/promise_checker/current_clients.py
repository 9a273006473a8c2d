"""Recorded clients that ask for current reads on every node, and the writers whose work they read.

Each writer numbers its writes, and sends each under ONCE until it is answered. What it has stored is a function of that
number, its *head*. So any read of its keys tells which heads the node may have had.
An *era* ends when an operator gives up writes. Each has its own writers and keys.
"""

import contextlib
import hashlib
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from .clients import Recorder
from .feed_clients import WORDS
from .queue_clients import Client, Command, decode
from .testbed import SLOTS
from .wire import Error

WRITERS, ROWS, STORY_EVERY = 4, 2000, 5
CLUSTER_PORT, SWEPT_DATABASE, SWEPT_KEYS = 4, 7, 200  # the port is so far above the clients'
SCRIPT = "return redis.call('GET', KEYS[1])"


def writers(era: int) -> list[str]:
    return [f"e{era}w{number}" for number in range(WRITERS)]


def text(writer: str, n: int) -> str:
    draw = random.Random(f"{writer}/{n}")
    return " ".join([str(n), *draw.choices(WORDS, k=draw.randrange(5, 80))])


def digest(value: object) -> str:
    return hashlib.blake2b(repr(value).encode(), digest_size=8).hexdigest()


def version(row: int, head: int) -> int:
    """The last write to that row, or 0."""
    return max(0, head - (head - row) % ROWS)


def whole_state(writer: str, head: int) -> str:
    versions = [version(row, head) for row in range(ROWS)]
    return digest([[text(writer, n) if n else None for n in versions], [str(n) if n else None for n in versions]])


class CurrentClient(Client):
    """A read's result has the `heads` that would explain it, as the least and the greatest."""

    def __init__(self, name: str, note: Any, access: Any, settings: dict[str, Any], era: int) -> None:
        super().__init__(name, note, access, settings)
        self.era, self.head, self.tries, self.deadline = era, 0, 0, 0
        self.user, self.protocol, self.port, self.greeting = "default", 2, None, list[Command]()

    def connect(self, node: int, timeout: float = 6.0) -> Any:
        self.node, self.refused = node, False
        self.connection = self.access.connect(node, self.user, timeout, self.protocol, self.port)
        self.cached: dict[str, int] = {}
        if (replies := self.connection.pipeline(self.greeting)) != ["OK"] * len(self.greeting):
            self.connection.close()
            raise ConnectionRefusedError(replies)
        return contextlib.closing(self.connection)

    def request(self, kind: str, commands: list[Command], result: Callable[[Any], Any], **fields: Any) -> Any:
        return super().request(kind, commands, result, era=self.era, **fields)

    def write(self) -> None:
        name, n = self.name, self.head + 1
        commands: list[Command] = [["MULTI"], ["SET", f"{name}:head", n]]
        commands += [["SET", f"{name}:row:{n % ROWS}", text(name, n)], ["HSET", f"{name}:rows", n % ROWS, n]]
        if not self.tries:
            self.deadline = int(time.time() * 1000) + self.random.randrange(100, 4000) if n % STORY_EVERY == 0 else 0
        if self.deadline:
            commands += [["HSETEX", f"{name}:stories", "PXAT", self.deadline, "FIELDS", 1, n, n]]
        commands += [["AT", 0, 0, "ONCE", name, n, "EXEC"]]
        self.tries += 1
        fields = {"n": n, "first_try": self.tries == 1, "deadline": self.deadline / 1000}
        if self.request("write", commands, lambda reply: {"position": reply[0]}, **fields):
            self.head, self.tries = n, 0
        self.rest(0.005)

    def stray(self) -> None:
        """Stays with one node, so that a second primary is written to at once."""
        token = f"{self.name}/{next(self.numbers)}"
        command = ["AT", 0, 0, "SADD", f"e{self.era}:strays", token]
        self.request("stray", [command], lambda reply: {"position": reply[0]}, token=token)
        self.rest(0.01)

    def read(self, how: str) -> None:
        writer, row = self.random.choice(writers(self.era)), self.random.randrange(ROWS)
        head, stories = f"{writer}:head", f"{writer}:stories"

        def of_head(n: Any) -> dict[str, Any]:
            return {"heads": [int(n or 0)] * 2}

        def of_row(value: str | None) -> dict[str, Any]:
            n = int(value.split()[0]) if value else 0
            return {"heads": [n, (n + ROWS if n else row or ROWS) - 1], "version": n}

        def of_block(reply: Any) -> dict[str, Any]:
            position, (n, value, fields, count) = reply
            seen = {"position": position, "stories": sorted(map(int, fields)), "count": count, "text": digest(value)}
            return of_row(value) | of_head(n) | seen

        block: list[Command] = [["GET", head], ["GET", f"{writer}:row:{row}"], ["HKEYS", stories], ["HLEN", stories]]
        ways: dict[str, tuple[list[Command], Callable[[Any], dict[str, Any]]]] = {
            "head": ([["MGET", head]], lambda r: of_head(r[0])),
            "row": ([["MGET", f"{writer}:row:{row}"]], lambda r: of_row(r[0]) | {"text": digest(r[0])}),
            "member": ([["HMGET", f"{writer}:rows", row]], lambda r: of_row(r[0])),
            "script": ([["AT", 0, 0, "EVAL_RO", SCRIPT, 1, head]], lambda r: of_head(r[1]) | {"position": r[0]}),
            "block": ([["MULTI"], *block, ["AT", 0, 0, "EXEC"]], of_block),
            "feed": ([["CHANGES", "$"]], lambda r: {"position": r[0]}),
        }
        way = self.random.choice(["head"] if how == "cluster" else list(ways))
        self.request("read", *ways[way], writer=writer, row=row, way=way, how=how)
        self.rest(0.01 if how == "current" else 0.03)

    def use_cache(self) -> None:
        """A PING makes the cache current. What is left in it then counts as read."""

        def call(*command: object) -> Any:
            self.connection.send([command])
            while isinstance(reply := decode(self.connection.read()), list) and reply[0] == "invalidate":
                self.cached = {key: n for key, n in self.cached.items() if reply[1] and key not in reply[1]}
            self.refused = isinstance(reply, Error)
            return reply

        writer = self.random.choice(writers(self.era))
        key = f"{writer}:head"
        value = call("GET", key)
        if self.refused:
            return
        self.cached[key] = int(value or 0)
        self.rest(0.01)
        sent = time.time()
        call("PING")
        if not self.refused and key in self.cached:
            event = {"client": self.name, "node": self.node, "era": self.era, "sent": sent, "outcome": "ok"}
            self.note("read", writer=writer, way="cache", how="cache", got={"heads": [self.cached[key]] * 2}, **event)

    def await_sweep(self) -> None:
        """No command meets these keys, or the hash's field. So only the sweep can bring their count to zero."""
        if not self.deadline:
            deadline = int(time.time() * 1000) + 300
            sets: list[Command] = [["SET", n, n, "PXAT", deadline] for n in range(SWEPT_KEYS)]
            sets += [["HSETEX", "hash", "PXAT", deadline, "FIELDS", 1, "field", 1]]
            if self.request("plant", [["MULTI"], *sets, ["EXEC"]], len):
                self.deadline = deadline
        elif (count := self.connection("DBSIZE")) == 0:
            self.note("swept", sent=self.deadline / 1000, era=self.era)
            self.deadline = 0
        else:
            self.refused = isinstance(count, Error)
        time.sleep(0.05)

    def read_whole(self, event: str, era: int, **fields: object) -> bool:
        commands: list[Command] = [["MULTI"], ["SMEMBERS", f"e{era}:strays"]]
        for writer in writers(era):
            commands += [["GET", f"{writer}:head"], ["MGET", *(f"{writer}:row:{row}" for row in range(ROWS))]]
            commands += [["HMGET", f"{writer}:rows", *range(ROWS)]]
        reply = decode(self.connection.pipeline([*commands, ["EXEC"]])[-1])
        if isinstance(reply, Error):
            return False
        heads = {writer: int(reply[1 + 3 * at] or 0) for at, writer in enumerate(writers(era))}
        states = {writer: digest(reply[2 + 3 * at : 4 + 3 * at]) for at, writer in enumerate(writers(era))}
        self.note(event, node=self.node, era=era, strays=reply[0], heads=heads, states=states, **fields)
        return True


def current_process(slot: int, era: int, folder: str, access: Any, settings: dict[str, Any], stop: Any) -> None:
    """The clients of one node or, for a slot that has none, those that follow the primary."""
    note, threads = Recorder(f"{folder}/history-e{era}p{slot}.jsonl"), []

    def add(name: str, step: Callable[[Any], None], **options: object) -> None:
        client = CurrentClient(name, note, access, settings, era)
        vars(client).update(options)
        threads.append(threading.Thread(target=client.repeat, args=(step, slot if slot < SLOTS else None, stop)))

    name, current = f"e{era}n{slot}", ["CLIENT", "READS", "CURRENT"]
    if slot >= SLOTS:
        for writer in writers(era):
            add(writer, CurrentClient.write)
        add(f"{name}sweep", CurrentClient.await_sweep, greeting=[["SELECT", SWEPT_DATABASE]])
    else:
        add(f"{name}stray", CurrentClient.stray)
        add(f"{name}user", lambda client: client.read("current"), user="current")
        add(f"{name}asks", lambda client: client.read("current"), greeting=[current])
        add(f"{name}fresh", lambda client: client.read("fresh"), user="current", greeting=[[*current[:2], "FRESH"]])
        cluster = {"port": access.port + CLUSTER_PORT, "greeting": [["READONLY"]]}
        add(f"{name}cluster", lambda client: client.read("cluster"), user="current", **cluster)
        add(f"{name}cache", CurrentClient.use_cache, protocol=3, greeting=[current, ["CLIENT", "TRACKING", "ON"]])
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
