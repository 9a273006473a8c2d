"""Judges a record of feed_clients.py. The feed gives the order of the writes, and a model runs them in that order."""

import bisect
import collections
import fnmatch
import functools
import itertools
import math
from collections.abc import Callable
from typing import Any

from . import queue_judge
from .feed_clients import MARKERS, kind_of
from .feed_model import EARLY, Model
from .judge import LONGEST_GAP
from .queue_clients import REFUSALS
from .queue_judge import Complaints, Event

CLOCK_ERROR = 0.005  # between the cluster's clock and the clients', which are on one machine
SWEEP_SECONDS = 5
COPYING_FAULTS = {"kill_all", "rebuild", "empty_disk", "damaged_disk", "destroy", "cut_then_destroy", "blackout"}


class History(queue_judge.History):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.writes = {event["name"]: event for event in self.of("write")}
        self.attempts: dict[str, list[Event]] = collections.defaultdict(list)
        for attempt in self.of("attempt", too_old=False):
            self.attempts[attempt["name"]].append(attempt)
        self.first_answer = {event["name"]: event for event in reversed(self.answered("attempt"))}
        self.feed: dict[int, list[str] | None] = {}
        self.listed_at: dict[int, float] = {}
        for reply in reversed(self.answered("changes", pattern="l:*")):
            for position, keys in reply["got"]:
                self.feed[position], self.listed_at[position] = keys, reply["time"]
        self.positions = sorted(self.feed)
        self.flushes = [name for name, write in self.writes.items() if ["FLUSHALL"] in write["commands"]]
        self.places: dict[str, list[int]] = collections.defaultdict(list)
        for position in self.positions:
            for name in self.names(position):
                self.places[name].append(position)

    def names(self, position: int) -> list[str]:
        """The writes whose markers the record has. A run has one flush."""
        keys = self.feed[position]
        return self.flushes if keys is None else [key.split(":")[2] for key in keys if key.startswith(MARKERS)]

    @functools.cached_property
    def replayed(self) -> dict[str, list[str]]:
        return Replay(self).complaints


class Replay:
    """Runs each record on the model, and judges each read at its position."""

    def __init__(self, h: History) -> None:
        self.h, self.model = h, Model()
        self.complaints: dict[str, list[str]] = collections.defaultdict(list)
        reads = sorted([*h.answered("read"), *h.of("final"), *h.of("restored")], key=lambda read: -read["position"])
        for position in h.positions:
            while reads and reads[-1]["position"] < position:
                self.read(reads.pop())
            if h.feed[position] is None:
                self.all_swept(position)
            names = [name for name in h.names(position) if name in h.first_answer and name in h.writes]
            for name in names:
                self.write(position, h.writes[name], h.first_answer[name])
            if not names:
                self.sweep(position)
        for read in reads:
            self.read(read)

    def write(self, position: int, write: Event, answer: Event) -> None:
        model, commands, got, listed = self.model, write["commands"], answer["got"], self.h.feed[position]
        model.changed.clear()
        named = {key for command in commands if command[0] != "GET" for key in command[1:3]}
        if commands[-1][0] == "PEXPIRETIME":
            key, deadline = commands[-1][1], model.data.get(commands[-1][1])
            if len(got) < 3 or not model.run_session(commands[-2], got[-3:], write["time"], answer["time"]):
                self.complaints["deadlines"].append(f"at {position}, with deadline {deadline}: {write} got {answer}")
            if got[-1] == -2 and key in (listed or ()):
                model.put(key, None)
            commands, got = commands[:-3], got[:-3]
        if (wanted := [model.run(command) for command in commands]) != got:
            self.complaints["one_prefix"].append(f"at {position}, wanted {wanted}: {answer} for {write}")
        if listed is not None and not model.changed <= set(listed) <= named:
            self.complaints["feed_keys"].append(f"{position} lists {listed}, and changed {model.changed}: {write}")

    def sweep(self, position: int) -> None:
        """A record that no client wrote can only delete keys that are due."""
        for key in self.h.feed[position] or ():
            deadline = self.model.data.get(key)
            if kind_of(key) != "session" or deadline is None:
                self.complaints["feed_keys"].append(f"{position} lists {key}, which nobody wrote and cannot expire")
            elif not 0 < deadline / 1000 <= self.h.listed_at[position] + EARLY:
                when = self.h.listed_at[position]
                self.complaints["deadlines"].append(f"{position} lists {key} by {when}; its deadline is {deadline}")
            else:
                self.model.put(key, None)

    def all_swept(self, position: int) -> None:
        due = (self.h.writes[self.h.flushes[0]]["time"] - SWEEP_SECONDS) * 1000
        for key, value in self.model.data.items():
            if kind_of(key) == "session" and 0 < value < due:
                self.complaints["deadlines"].append(f"{key} was due at {value}, and is not listed before {position}")

    def read(self, read: Event) -> None:
        whole, position = "state" in read, read["position"]
        got = read["state"] if whole else read["got"]
        for key in got.keys() | self.model.data.keys() if whole else got:
            if not self.model.shows(key, got.get(key), read["sent"], read["time"]):
                check = {"final": "saved", "restored": "restored_state", "read": "one_prefix"}[read["event"]]
                text = f"n{read['node']} at {position}, from {read['sent']} to {read['time']}: {key}"
                self.complaints[check].append(f"{text} is {got.get(key)}, not {self.model.data.get(key)}")


def exactly_once(h: History) -> Complaints:
    """Every write is in one record of its own, but for a wait that timed out, which is in none."""
    for name in h.writes.keys() | h.places.keys():
        answer, places = h.first_answer.get(name), h.places.get(name, [])
        if not answer or len(places) != (answer["got"] != [None]):
            yield f"{name} is at {places}, and got {answer}"
    yield from (f"{position} has {h.names(position)}" for position in h.positions if len(h.names(position)) > 1)


def same_reply(h: History) -> Complaints:
    """Repeats get the first reply, at or after its position. An attempt that had no rival gets that very position."""
    for name, answer in h.first_answer.items():
        attempts = [attempt for attempt in h.attempts[name] if attempt["outcome"] != "refused"]
        place = h.places.get(name, [0])[0]
        for attempt in attempts:
            if attempt["got"] is not None and (attempt["got"] != answer["got"] or attempt["position"] < place):
                yield f"{name} is at {place} and got {answer['got']}, but also {attempt}"
        if place and sum(attempt["sent"] < answer["time"] for attempt in attempts) == 1 and answer["position"] != place:
            yield f"{name} is listed at {place}: {answer}"


def real_time(h: History) -> Complaints:
    """No write comes before one that was answered before it was first sent."""
    latest: Event = {"time": 0}
    for name in (name for position in h.positions for name in h.names(position) if name in h.first_answer):
        if h.first_answer[name]["time"] < latest["time"]:
            yield f"{h.first_answer[name]} comes after {latest}"
        latest = max(latest, h.writes.get(name, latest), key=lambda write: write["time"])


def errors(h: History) -> Complaints:
    """Only documented errors occur. TOOOLD is for exactly the numbers that are 1,024 or more below the highest."""
    for event in (event for event in h.events if "outcome" in event):
        extra = "TOOOLD" if event.get("too_old") else "TRIMMED" if event["event"] == "changes" else ""
        if "error" in event and event["error"].split()[0] not in {*REFUSALS, "UNCERTAIN", extra}:
            yield f"a wrong error: {event}"
    yield from (f"a forgotten number was answered: {event}" for event in h.answered("attempt", too_old=True))


def one_feed(h: History) -> Complaints:
    """Every reply, from any node at any time, is exactly its stretch of one sequence, which is readable there."""
    for reply in h.answered("changes"):
        after, last, wanted = reply["after"], reply["last"], []
        for position in h.positions[bisect.bisect(h.positions, after) : bisect.bisect(h.positions, last)]:
            keys = h.feed[position]
            if (matching := keys and sorted(set(fnmatch.filter(keys, reply["pattern"])))) != []:
                wanted.append((position, matching))
        got = [(position, keys and sorted(keys)) for position, keys in reply["got"]]
        if got != wanted or last < after or len(got) > (reply["options"] or [0, 10_000])[1]:
            differing = sorted(set(map(str, got)) ^ set(map(str, wanted)))[:5]
            yield f"{ {**reply, 'got': len(got)} } should have {len(wanted)} records; these differ: {differing}"
    yield from (f"listed but not readable: {read}" for read in h.answered("read") if read["position"] < read["floor"])


def trimmed(h: History) -> Complaints:
    """A run writes less than a node keeps, so only a copy shortens a log. TRIMMED names a position past the gap."""
    copies = (event["time"] for event in h.of("fault_begins") if event["name"] in COPYING_FAULTS)
    first_copy = min(copies, default=math.inf)
    for reply in h.of("changes", outcome="refused"):
        word, first, *_ = reply["error"].split()
        if word == "TRIMMED" and (int(first) <= reply["after"] + 1 or reply["time"] < first_copy):
            yield f"nothing was missing: {reply}"


def restored_point(h: History) -> Complaints:
    """The archive has every write and names the flush. A restore ends where it was told to, or is refused."""
    if not h.of("covered"):
        yield "the archive could not be checked"
    for covered in h.of("covered"):
        if covered["last"] < h.positions[-1] or covered["flushes"] != [p for p in h.positions if h.feed[p] is None]:
            yield f"the feed ends at {h.positions[-1]}: {covered}"
        for restore in h.of("restore"):
            until, position = restore["until"], restore["position"]
            if not isinstance(until, float):
                until = covered["last"] if until is None else until
                if position != (until if covered["first"] <= until <= covered["last"] else None):
                    yield f"{restore}, of {covered}"
            elif position is None:
                yield f"a covered time was refused: {restore}"
            else:
                yield from misplaced_in_time(h, until, position)


def misplaced_in_time(h: History, until: float, position: int) -> Complaints:
    for name in h.places.keys() & h.first_answer.keys():
        place, sent, answered = h.places[name][0], h.writes[name]["time"], h.first_answer[name]["time"]
        if sent > until + CLOCK_ERROR if place <= position else answered < until - CLOCK_ERROR:
            yield f"--until {until} gave {position}, but {name} is at {place}: sent {sent}, answered {answered}"


def upgrade_gaps(h: History) -> list[float]:
    """For each rolling upgrade, the longest time in which no write was answered."""
    gaps = []
    for upgrade in h.of("upgraded"):
        start, end = upgrade["sent"], upgrade["time"]
        times = [start, *(answer["time"] for answer in h.answered("attempt") if start < answer["time"] < end), end]
        gaps.append(round(max(later - earlier for earlier, later in itertools.pairwise(times)), 2))
    return gaps


def writes_go_on(h: History) -> Complaints:
    yield from (f"a rolling upgrade stopped writes for {gap} s" for gap in upgrade_gaps(h) if gap > LONGEST_GAP)


def found_by_replay(name: str) -> Callable[[History], Complaints]:
    return lambda h: iter(h.replayed[name])


CHECKS: dict[str, Callable[[History], Complaints]] = {
    **{f.__name__: f for f in (exactly_once, same_reply, real_time, errors, one_feed, trimmed, restored_point)},
    **{name: found_by_replay(name) for name in ("one_prefix", "feed_keys", "deadlines", "saved", "restored_state")},
    "writes_go_on": writes_go_on,
    "recovers": queue_judge.recovers,
}


def judge(events: list[Event]) -> tuple[dict[str, list[str]], dict[str, Any]]:
    history = History(events)
    names = CHECKS if history.final else ["errors", "same_reply", "recovers"]
    return {name: complaints for name in names if (complaints := list(CHECKS[name](history)))}, count(events)


def count(events: list[Event]) -> dict[str, Any]:
    h = History(events)
    requests = [event for event in events if "outcome" in event]
    saved_unanswered = (h.places.get(name, [math.inf])[0] < got["position"] for name, got in h.first_answer.items())
    return {
        "requests": len(requests),
        "writes": len(h.writes),
        "answered repeats": len(h.answered("attempt")) - len(h.first_answer),
        "first answered by a repeat": sum(saved_unanswered),
        "records listed": sum(len(reply["got"]) for reply in h.answered("changes")),
        "keys swept": sum(len(h.feed[position] or ()) for position in h.positions if not h.names(position)),
        "reads": len(h.answered("read")),
        "restores": sum(restore["position"] is not None for restore in h.of("restore")),
        "errors": collections.Counter(event["error"].split()[0] for event in requests if "error" in event),
        "longest gap in an upgrade, s": upgrade_gaps(h),
        "faults": len(h.of("fault")),
        "writes of the load generator": sum(event["writes"] for event in h.of("crowd")),
    }
