"""Recorded writers under ONCE, consumers of CHANGES, and readers of data that does not fit in memory.

Every write makes a key that is named after it, its marker. So the feed says where each write took effect, and how
often, without one key on which all writes would conflict.
A key's name is `l:KIND:…`. Long values are recorded as hashes.
"""

import contextlib
import hashlib
import random
import time
from typing import Any

from .clients import Recorder
from .queue_clients import REFUSALS, Client
from .wire import Error, plain

Command = list[Any]
TEXTS, REMEMBERED = 40_000, 1024
MARKERS = ("l:write:", "l:taken:")
# For each kind of key, the command that reads all of it, without the key.
READERS: dict[str, Command] = {
    **{kind: ["GET"] for kind in ("write", "text", "count")},
    **{kind: ["LRANGE", 0, -1] for kind in ("queue", "taken")},
    "album": ["HGETALL"],
    "likes": ["SMEMBERS"],
    "session": ["PEXPIRETIME"],
}
# Runs the commands in ARGV, each of which follows its length.
SCRIPT = """local replies, at = {}, 1
while at <= #ARGV do
    replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
    at = at + ARGV[at] + 1
end
return replies"""
ODD_NUMBERS = ["0", "00", "007", "-0", "-1", "+1", "1e3", "", str(2**63), str(2**64 - 1), str(2**64), "9" * 30]
WORDS = ["".join(random.Random(n).choices("etaoinshrdlué", k=1 + n % 11)) for n in range(2000)]


def kind_of(key: str) -> str:
    return key.split(":")[1]


def reader(key: str) -> Command:
    name, *rest = READERS[kind_of(key)]
    return [name, key, *rest]


def shorten(value: Any) -> Any:
    """A command or a reply as it is recorded."""
    value = plain(value)
    if isinstance(value, list):
        return [shorten(part) for part in value]
    if isinstance(value, bytes):
        return (
            value.decode(errors="backslashreplace")
            if len(value) <= 64
            else "#" + hashlib.blake2b(value, digest_size=8).hexdigest()
        )
    return value.word if isinstance(value, Error) else value


def whole_value(key: str, reply: Any) -> Any:
    """The reply of `reader(key)`, in an order that does not depend on the store. None if there is no such key."""
    value, kind = shorten(reply), kind_of(key)
    if value in ([], -2):
        return None
    if kind == "album":
        return sorted(map(list, zip(value[::2], value[1::2], strict=True)))
    return sorted(value) if kind == "likes" else value


class Workload(random.Random):
    def key(self, kind: str) -> str:
        """Half of the draws fall on a few keys, so that writes conflict. The rest are mostly on disk."""
        count = {"text": TEXTS, "session": 1500}.get(kind, 3000)
        number = self.randrange(self.choice([10, count]))
        return f"l:{kind}:{number}"

    def member(self) -> str:
        number = self.choice([self.choice(ODD_NUMBERS), self.randrange(300), f"{self.randrange(300):05}"])
        return self.choice(["{}", "user:{}", "{0}:{0}"]).format(number)

    def text(self) -> bytes:
        if self.random() < 0.1:
            return self.member().encode()
        if self.random() < 0.5:
            return " ".join(self.choices(WORDS, k=self.randrange(100))).encode()
        return self.randbytes(self.randrange(100, 6000))

    def change(self, name: str) -> list[Command]:
        """One or two commands, which leave deadlines alone."""
        text, album, likes = self.key("text"), self.key("album"), self.key("likes")
        choices: list[list[Command]] = [
            [["SET", text, self.text(), "GET"]],
            [["SET", text, self.text()], ["GET", self.key("text")]],
            [["GETDEL", text]],
            [["INCRBY", self.key("count"), self.randrange(-(10**9), 10**9)]],
            [["HSET", album, self.member(), self.text()[:200]], ["HLEN", album]],
            [["HDEL", album, self.member()], ["HGET", album, self.member()]],
            [["SADD", likes, self.member()], ["SCARD", likes]],
            [["SREM", likes, self.member()]],
            [["RPUSH", "l:queue:0", name], ["SCARD", "l:queue:0"]],
        ]
        return self.choice(choices)

    def session(self) -> list[Command]:
        """Sets, renews, shortens or removes a deadline, and reads it before and after."""
        key, ms = self.key("session"), self.choice([50, 400, 1500, 4000, 3_600_000])
        choices: list[Command] = [["SET", key, self.text(), "PX", ms], ["PEXPIRE", key, ms]] * 4
        choices += [["PERSIST", key], ["DEL", key], ["SET", key, "kept", "KEEPTTL"]]
        if self.random() < 0.3:  # often renewed by a little, so that it outlives many deadlines
            key = f"l:session:sliding{self.randrange(30)}"
            choices = [["SET", key, "x", "PX", 2000], ["PEXPIRE", key, 2000]]
        return [reader(key), self.choice(choices), reader(key)]

    def write(self, name: str) -> tuple[str, list[Command]]:
        """Its form and its commands."""
        form, marker = self.choice(["bare", "script", "block", "block", "block"]), ["INCR", f"l:write:{name}"]
        if form == "bare":
            return form, [self.choice([marker, ["BLMOVE", "l:queue:0", f"l:taken:{name}", "LEFT", "RIGHT", "0.02"]])]
        commands = [command for _ in range(self.randint(1, 3)) for command in self.change(name)]
        return form, [marker, *commands, *(self.session() if self.random() < 0.4 else [])]


class FeedClient(Client):
    def __init__(self, name: str, note: Any, access: Any, settings: dict[str, Any]) -> None:
        super().__init__(name, note, access, settings)
        self.draw = Workload(f"{settings['seed']}/{name}/workload")
        self.writes: dict[int, tuple[str, list[Command]]] = {}
        self.unanswered: list[int] = []
        self.highest = self.after = 0

    def begin(self, form: str, commands: list[Command]) -> None:
        """Makes the write numbered `highest`, which `send` repeats until it is answered."""
        self.writes[self.highest] = form, commands
        self.unanswered.append(self.highest)
        self.note("write", name=f"{self.name}/{self.highest}", commands=shorten(commands))

    def framed(self, number: int, form: str, commands: list[Command]) -> list[Command]:
        prefix = ["AT", 0, 5000, "ONCE", self.name, number]
        if form == "block":
            return [["MULTI"], *commands, [*prefix, "EXEC"]]
        if form == "script":
            return [[*prefix, "EVAL", SCRIPT, 0, *(word for command in commands for word in (len(command), *command))]]
        return [[*prefix, *commands[0]]]

    def send(self, numbers: list[int], other_command: bool = False) -> None:
        """One pipeline. A number that has been used must get its first reply, even with another command."""
        other: tuple[str, list[Command]] = "bare", [["INCR", "l:count:never"]]
        requests = [self.framed(number, *(other if other_command else self.writes[number])) for number in numbers]
        common = dict(node=self.node, sent=time.time(), outcome="unknown", got=None)
        events = [dict(common, name=f"{self.name}/{n}", too_old=n <= self.highest - REMEMBERED) for n in numbers]
        try:
            self.connection.send([command for request in requests for command in request])
            if self.unanswered and self.random.random() < 0.02:
                raise ConnectionAbortedError("hangs up, so that the repeat races with the original")
            for number, request, event in zip(numbers, requests, events, strict=True):
                reply = [self.connection.read() for _ in request][-1]
                if isinstance(reply, Error):
                    self.refused = reply.word != "TOOOLD"
                    event.update(error=reply, outcome="refused" if reply.word in REFUSALS else "unknown")
                    continue
                got = shorten(reply[1])
                event.update(outcome="ok", position=reply[0], got=got if isinstance(got, list) else [got])
                event["time"] = time.time()
                if number in self.unanswered:
                    self.unanswered.remove(number)
        finally:
            for event in events:
                self.note("attempt", **event)

    def write(self) -> None:
        if not self.unanswered:
            if self.writes and self.random.random() < 0.2:
                self.repeat_old()
            for _ in range(self.random.randint(1, 8)):
                self.highest += self.random.choice([1] * 20 + [2, 3, 40])
                self.begin(*self.draw.write(f"{self.name}/{self.highest}"))
            self.rest(0.01)
        self.finish()

    def finish(self) -> None:
        """Sends what is unanswered in any order, and sometimes one of those twice."""
        numbers = self.unanswered + self.unanswered[: self.random.random() < 0.1]
        self.send(self.random.sample(numbers, len(numbers)))

    def repeat_old(self) -> None:
        """The oldest number that must be remembered, any other, and the newest that must not be."""
        edge = self.highest - REMEMBERED
        remembered = [number for number in range(edge + 1, self.highest + 1) if number in self.writes]
        self.send([remembered[0], self.random.choice(remembered)], other_command=self.random.random() < 0.5)
        if edge > 0:
            self.send([edge], other_command=True)

    def changes(self, after: int, pattern: str, *options: object) -> int:
        """Returns the next `after`. On TRIMMED that is the same, and `self.first` is where the node's log begins."""
        sent, reply = time.time(), self.connection("CHANGES", after, "MATCH", pattern, *options)
        event = dict(node=self.node, sent=sent, after=after, pattern=pattern, options=options)
        if isinstance(reply, Error):
            self.refused, self.first = True, int(reply.split()[1]) if reply.word == "TRIMMED" else 0
            self.note("changes", **event, outcome="refused", error=reply, got=None)
            return after
        self.note("changes", **event, outcome="ok", last=reply[0], got=shorten(reply[1]))
        if reply[1] and (keys := shorten(reply[1][-1][1])):
            self.read(keys[:2], floor=reply[1][-1][0])
        return int(reply[0])

    def follow_feed(self) -> None:
        """A consumer that keeps only its position, and often takes that to another node."""
        count = self.random.choice([1, 7, 1000, 10_000])
        self.after = self.changes(self.after, "l:*", "COUNT", count, "BLOCK", self.random.choice([5, 300]))
        self.refused |= self.random.random() < 0.05
        self.rest(0.02)

    def look_back(self) -> None:
        """Reads a little of this node's log: anywhere, at its start, and at its end, which a failover might undo."""
        if isinstance(end := self.connection("CHANGES", "$"), list):
            self.changes(end[0], "l:*", "COUNT", 100, "BLOCK", 200)
            self.first, pattern = 0, self.random.choice(["l:*", "l:session:*", "l:*:1?"])
            self.changes(self.random.randint(0, end[0]), pattern, "COUNT", 5)
            if self.first:
                self.changes(self.first - 1, "l:*", "COUNT", 5)
        for _ in range(5):
            self.read([self.draw.key(self.random.choice(["text"] * 5 + ["count", "album", "likes"])) for _ in range(8)])
            self.rest(0.02)

    def read(self, keys: list[str], floor: int = 0) -> None:
        sent = time.time()
        for key, reply in zip(keys, self.connection.pipeline([["AT", 0, 0, *reader(k)] for k in keys]), strict=True):
            if isinstance(reply, Error):
                self.refused = True
                self.note("read", node=self.node, outcome="refused", error=reply, got=None)
            else:
                got = {key: whole_value(key, reply[1])}
                self.note("read", node=self.node, sent=sent, outcome="ok", floor=floor, position=reply[0], got=got)

    def roam(self, stop: Any) -> None:
        while not stop.wait(0.02):
            with contextlib.suppress(OSError), self.connect(self.random.randrange(self.settings["nodes"]), 2):
                while not stop.is_set() and not self.refused:
                    self.follow_feed()


def read_everything(connection: Any) -> dict[str, Any]:
    """Raises OSError if the node refuses."""
    state, cursor = {}, b"0"
    while True:
        if isinstance(page := connection("SCAN", cursor, "MATCH", "l:*", "COUNT", 2000), Error):
            raise ConnectionRefusedError(page)
        cursor, keys = page[0], shorten(page[1])
        for key, reply in zip(keys, connection.pipeline([reader(key) for key in keys]), strict=True):
            if isinstance(reply, Error):
                raise ConnectionRefusedError(reply)
            state[key] = whole_value(key, reply)
        if cursor == b"0":
            return state


def feed_process(role: str, number: int, folder: str, access: Any, settings: dict[str, Any], stop: Any) -> None:
    name = f"{role}{number}"
    client = FeedClient(name, Recorder(f"{folder}/history-{name}.jsonl"), access, settings)
    try:
        if role == "consumer":
            client.roam(stop)
        elif role == "reader":
            client.repeat(lambda _: client.look_back(), number, stop)
        else:
            client.repeat(lambda _: client.write(), None, stop)
            client.repeat(lambda _: client.finish(), None, Answered(client))
    except Exception as error:
        client.note("client_bug", text=repr(error))
        raise


class Answered:
    """Ends `Client.repeat` once every write has its answer, or after a minute, which the judge then notices."""

    def __init__(self, client: FeedClient) -> None:
        self.client, self.end = client, time.time() + 60

    def is_set(self) -> bool:
        return not self.client.unanswered or time.time() > self.end
