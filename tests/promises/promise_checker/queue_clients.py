"""Recorded producers and consumers of jobs.

One block puts a job in three queues, a stream, another database, and the ledger, a list that nobody pops.
So the final ledger says which jobs exist and in what order, including those whose blocks got no answer.
"""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from .clients import Recorder
from .wire import Error, plain

Command = Sequence[object]
Step = Callable[["Client"], None]
GROUPS = ("g0", "g1")
REFUSALS = {"READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS", "UNBLOCKED", "EXECABORT"}
# The last letter of a job's name says what its block does after it has pushed the job in database 5.
EXTRAS: dict[str, list[Command]] = {"p": [], "s": [("SWAPDB", 5, 6)], "f": [("FLUSHDB",)]}


def decode(reply: Any) -> Any:
    reply = plain(reply)
    if isinstance(reply, list):
        return [decode(part) for part in reply]
    return reply.decode() if isinstance(reply, bytes) else reply


def entries(reply: Any) -> list[list[str]]:
    """[ID, job] for each entry in a reply of XRANGE."""
    return [[entry, fields[1]] for entry, fields in reply]


class Client:
    """One connection at a time. Every request that it sends is recorded, whatever becomes of it."""

    def __init__(self, name: str, note: Any, access: Any, settings: dict[str, Any]) -> None:
        self.name, self.note, self.access, self.settings = name, note, access, settings
        self.random = random.Random(f"{settings['seed']}/{name}")
        self.numbers = itertools.count()
        self.last_entry, self.refused = "0-0", False

    def connect(self, node: int, timeout: float = 6.0) -> Any:
        self.node, self.refused = node, False
        self.connection = self.access.connect(node, timeout=timeout)
        return contextlib.closing(self.connection)

    def repeat(self, step: Step, slot: int | None, stop: Any) -> None:
        """Stays with the node in `slot` whatever its role, or follows the primary if there is none."""
        while not stop.is_set():
            node = self.access.named_primary(self.random.randrange(self.settings["nodes"])) if slot is None else slot
            try:
                if node is not None:
                    with self.connect(node):
                        while not stop.is_set() and not self.refused:
                            step(self)
            except OSError:
                pass
            except Exception as error:
                self.note("client_bug", text=repr(error))
                raise
            time.sleep(0.05)

    def request(self, kind: str, commands: list[Command], result: Callable[[Any], Any], **fields: Any) -> Any:
        """Records and returns `result` of the last command's reply. Returns None after nil or an error."""
        event = dict(fields, client=self.name, node=self.node, sent=time.time(), outcome="unknown", got=None)
        try:
            self.connection.send(commands)
            for _ in commands:
                reply = decode(self.connection.read())
                if isinstance(reply, Error):
                    event.setdefault("error", reply)
            if isinstance(reply, Error):
                self.refused = True
                event["outcome"] = "refused" if reply.word in REFUSALS else "unknown"
            else:
                event.update(outcome="ok", got=None if reply is None else result(reply))
        except TimeoutError:
            event["timed_out"] = True  # so it may still take effect later
            raise
        finally:
            self.note(kind, **event)
        return event["got"]

    def rest(self, mean: float) -> None:
        time.sleep(self.random.expovariate(1 / mean))

    def wait_ms(self) -> int:
        return self.random.choice([0, 0, 10, 50, 2000])

    def put(self) -> None:
        extra = self.random.choices("psf", [97, 2.5, 0.5])[0]
        job = f"{self.name}-{next(self.numbers)}{extra}"
        block: list[Command] = [("RPUSH", "ledger", job), ("XADD", "stream", "*", "job", job)]
        block += [("RPUSH", "popped", job), ("RPUSH", "moved", job), ("ZADD", "sorted", 0, job)]
        block += [("SELECT", 5), ("RPUSH", "ledger", job), *EXTRAS[extra], ("SELECT", 0)]
        self.request("put", [("MULTI",), *block, ("EXEC",)], lambda replies: replies[:2], job=job)
        self.rest(0.015)

    def take(self, queue: str) -> None:
        seconds = self.wait_ms() / 1000
        ways: dict[str, list[tuple[Command, Callable[[Any], Any]]]] = {
            "popped": [
                (("BLPOP", "absent", "popped", seconds), lambda reply: reply[1]),
                (("BLMPOP", seconds, 1, "popped", "LEFT"), lambda reply: reply[1][0]),
            ],
            "moved": [(("BLMOVE", "moved", "working", "LEFT", "RIGHT", seconds), str)],
            "sorted": [
                (("BZPOPMIN", "sorted", seconds), lambda reply: reply[1]),
                (("BZMPOP", seconds, 1, "sorted", "MAX"), lambda reply: reply[1][0][0]),
            ],
        }
        command, job = self.random.choice(ways[queue])
        self.request("take", [command], job, queue=queue, wait=seconds)

    def consume(self, group: str) -> None:
        ms = self.wait_ms()
        command = ("XREADGROUP", "GROUP", group, self.name, "COUNT", 5, "BLOCK", ms, "STREAMS", "stream", ">")
        got = self.request("consume", [command], lambda reply: entries(reply[0][1]), group=group, wait=ms / 1000)
        if got and self.random.random() < 0.8:
            ids = [entry for entry, _ in got]
            self.request("ack", [("XACK", "stream", group, *ids)], int, group=group, ids=ids)

    def follow(self) -> None:
        ms, after = self.wait_ms(), self.last_entry
        command = ("XREAD", "COUNT", 500, "BLOCK", ms, "STREAMS", "stream", after)
        if got := self.request("follow", [command], lambda reply: entries(reply[0][1]), after=after, wait=ms / 1000):
            self.last_entry = got[-1][0]
        self.rest(0.005)

    def look(self) -> None:
        self.request("look", [("MULTI",), ("LLEN", "ledger"), ("LINDEX", "ledger", -1), ("EXEC",)], list)
        self.rest(0.02)

    def add_ballast(self) -> None:
        """Unrecorded writes that keep checkpoints and eviction going."""
        writes = [("SET", f"ballast:{self.random.randrange(4000)}", self.random.randbytes(16384)) for _ in range(8)]
        self.refused = self.connection.pipeline(writes)[-1] != "OK"
        self.rest(0.04)

    def read_back(self, node: int) -> None:
        def ask(*command: object) -> Any:
            if isinstance(reply := self.connection(*command), Error):
                raise ConnectionError(reply)
            return decode(reply)

        with self.connect(node, timeout=60):
            state = {key: ask("LRANGE", key, 0, -1) for key in ("ledger", "popped", "moved", "working")}
            state.update(sorted=ask("ZRANGE", "sorted", 0, -1), stream=entries(ask("XRANGE", "stream", "-", "+")))
            for info in ask("XINFO", "GROUPS", "stream"):
                pending = ask("XPENDING", "stream", info[1], "-", "+", 10**7)
                state[info[1]] = dict(
                    last=info[info.index("last-delivered-id") + 1],
                    pending={entry: [owner, deliveries] for entry, owner, _, deliveries in pending},
                )
            state["databases"] = [ask("SELECT", number) and ask("LRANGE", "ledger", 0, -1) for number in (5, 6)]
        self.note("final", node=node, state=state)


def roles(nodes: int) -> dict[str, list[tuple[Step, int | None]]]:
    """For each process, its clients' steps and the nodes that they stay with."""

    def take(queue: str) -> Step:
        return lambda client: client.take(queue)

    def consume(group: str) -> Step:
        return lambda client: client.consume(group)

    return {
        "put": [(Client.add_ballast, None), *((Client.put, slot) for slot in (None, None, None, *range(nodes)))],
        "take": [(take(queue), None) for queue in ("popped", "moved", "sorted") * 3],
        "consume": [(consume(group), None) for group in GROUPS * 3],
        "read": [(step, slot) for step in (Client.follow, Client.look) for slot in range(nodes)],
    }


def queue_process(role: str, folder: str, access: Any, settings: dict[str, Any], stop: Any) -> None:
    note = Recorder(f"{folder}/history-{role}.jsonl")
    threads = [
        threading.Thread(target=Client(f"{role}{number}", note, access, settings).repeat, args=(step, slot, stop))
        for number, (step, slot) in enumerate(roles(settings["nodes"])[role])
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
