"""Judges a record of keyspace_clients.py: every count and every list must be exactly the keys at its position."""

import bisect
import collections
import functools
import itertools
import math
import operator
from typing import Any

from . import queue_judge
from .judge import FRESH, Highest, group_by
from .keyspace_clients import DATABASES, WRITERS
from .queue_judge import Complaints, Event

State = tuple[int, ...]  # the set of keys in each database


def named_keys(change: Event) -> int:
    return int(((1 << change.get("size", 0)) - 1) << change.get("first", 0))


def apply(before: State, change: Event) -> State:
    state, keys, database, target = list(before), named_keys(change), change["database"], change["target"]
    match change["action"]:
        case "create":
            state[database] |= keys
        case "delete" | "expire":
            state[database] &= ~keys
        case "move":
            moved = keys & state[database] & ~state[target]
            state[database], state[target] = state[database] ^ moved, state[target] | moved
        case "SWAPDB":
            state[database], state[target] = state[target], state[database]
        case "FLUSHDB":
            state[database] = 0
        case "FLUSHALL":
            state = [0] * len(state)
    return tuple(state)


class Timeline:
    """One writer's keys, after each of its own changes and each flush or swap."""

    def __init__(self, changes: list[Event]) -> None:
        self.changes = sorted(changes, key=lambda change: (change["era"], "size" in change, change["number"]))
        self.states = list(itertools.accumulate(self.changes, apply, initial=(0,) * len(DATABASES)))
        self.earliest = list(itertools.accumulate((change["earliest"] for change in self.changes), max))
        self.latest = list(itertools.accumulate((change["position"] for change in self.changes[::-1]), min))[::-1]

    def between(self, first: int, last: int, database: int) -> set[int]:
        """Every set of keys that it may have had in the database, from one position to another."""
        states = self.states[bisect.bisect(self.latest, first) : bisect.bisect(self.earliest, last) + 1]
        return {state[database] for state in states}


class History(queue_judge.History):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        self.reads = {kind: [read | read["got"] for read in self.answered(kind)] for kind in ("size", "keys", "page")}
        self.changes = [change | {"position": change["got"][0]} for change in self.answered("change")]
        unknown = {(e["client"], e["number"]): e["sent"] for e in reversed(self.of("change", outcome="unknown"))}
        seen = Highest([*self.changes, *self.reads["size"], {"time": 0, "position": 0}])
        for change in self.changes:
            # After an attempt with no answer, it took effect between what had been seen by then and its own position.
            sent = unknown.get((change["client"], change["number"]))
            change["earliest"] = seen.before(sent)["position"] + 1 if sent else change["position"]
            change["era"] = int(change["got"][1][1] or 0) if "size" in change else change["number"]
        by_client = group_by(self.changes, lambda change: change["client"])
        self.flushes = by_client["flusher0"]
        self.timelines = [Timeline(by_client[f"writer{n}"] + self.flushes) for n in range(WRITERS)]

    def possible(self, read: Event) -> list[int]:
        """The keys at its position. There is one such set, unless the position is that of a write in doubt."""
        parts = [line.between(read["position"], read["position"], read["database"]) for line in self.timelines]
        return [sum(choice) for choice in itertools.product(*parts)]


def tell(event: Event) -> str:
    return str({name: value for name, value in event.items() if name not in ("keys", "got")})


def writes(h: History) -> Complaints:
    """Each write is answered, has its place among the flushes, and finds the keys that the earlier ones left."""
    answered = {(change["client"], change["number"]) for change in h.changes}
    for name in {(change["client"], change["number"]) for change in h.of("change")} - answered:
        yield f"{name} was never answered"
    for line in h.timelines:
        for change, state, earliest in zip(line.changes, line.states, line.earliest, strict=False):
            if earliest > change["position"]:
                yield f"out of order: {tell(change)}"
            wanted = (state[change["database"]] & named_keys(change)).bit_count()
            if "size" in change and change["got"][1][3] != wanted:
                yield f"found {change['got'][1][3]} of its keys, not {wanted}: {tell(change)}"


def sizes(h: History) -> Complaints:
    for read in h.reads["size"]:
        if read["count"] not in (wanted := [keys.bit_count() for keys in h.possible(read)]):
            yield f"DBSIZE should be one of {wanted}: {tell(read)}"


def listings(h: History) -> Complaints:
    """KEYS gives each key of its position once. A page of SCAN gives only keys of its position."""
    for read in h.reads["keys"]:
        keys, wanted = int(read["keys"], 16), h.possible(read)
        if keys not in wanted or keys.bit_count() != read["count"]:
            yield f"KEYS differs by {[(keys ^ other).bit_count() for other in wanted]} keys: {tell(read)}"
    for page in h.reads["page"]:
        if page["others"] or all(int(page["keys"], 16) & ~keys for keys in h.possible(page)):
            yield f"SCAN gave keys that were not there: {tell(page)}"


def whole_scans(h: History) -> list[tuple[list[Event], int]]:
    """The pages of each finished scan during which some keys stayed, and those keys. None stays through a swap."""
    scans = []
    for pages in group_by(h.reads["page"], lambda page: page["scan"]).values():
        first, last, database = pages[0]["position"], pages[-1]["position"], pages[0]["database"]
        swaps = (e for e in h.flushes if e["action"] == "SWAPDB" and database in (e["database"], e["target"]))
        if pages[-1]["cursor"] == "0" and not any(e["earliest"] <= last and first < e["position"] for e in swaps):
            sets = (line.between(first, last, database) or {0} for line in h.timelines)
            scans.append((pages, sum(functools.reduce(operator.and_, each) for each in sets)))
    return [(pages, stayed) for pages, stayed in scans if stayed]


def scans(h: History) -> Complaints:
    for pages, stayed in whole_scans(h):
        if missed := stayed & ~functools.reduce(operator.or_, (int(page["keys"], 16) for page in pages)):
            yield f"{missed.bit_count()} keys stayed and were not listed, by {tell(pages[-1])}"


def fresh(h: History) -> Complaints:
    saved = Highest([*h.changes, {"time": -math.inf, "position": 0}])
    for read in itertools.chain(*h.reads.values()):
        if read["position"] < (change := saved.before(read["sent"] - FRESH))["position"]:
            yield f"{tell(read)} misses {tell(change)}"


CHECKS = {f.__name__: f for f in (writes, sizes, listings, scans, fresh, queue_judge.replies, queue_judge.recovers)}


def judge(events: list[Event]) -> tuple[dict[str, list[str]], dict[str, Any]]:
    h = History(events)
    counts = {
        "requests": sum("outcome" in event for event in events),
        "writes": collections.Counter(change["action"] for change in h.changes),
        "writes in doubt": sum(change["earliest"] < change["position"] for change in h.changes),
        "flushes and swaps in doubt": sum(change["earliest"] < change["position"] for change in h.flushes),
        "reads": {kind: len(reads) for kind, reads in h.reads.items()},
        "whole scans": len(whole_scans(h)),
        "most keys in a database": max((read["count"] for read in h.reads["size"]), default=0),
        "faults": len(h.of("fault")),
    }
    return {name: complaints for name, check in CHECKS.items() if (complaints := list(check(h)))}, counts
