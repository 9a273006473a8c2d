"""Doctors a real record that has passed, as a faulty store would have changed it. The named check must then fail."""

import copy
from collections.abc import Callable
from typing import Any

from .queue_judge import CHECKS, Event, History


def first(h: History, kind: str, **fields: object) -> Event:
    return h.answered(kind, **fields)[0]


def repeat(kind: str, **fields: object) -> Callable[[History], None]:
    return lambda h: h.events.append(first(h, kind, **fields))


def lose_job(queue: str) -> Callable[[History], None]:
    """Pops that took jobs answer nil: one more of them than unanswered pops could excuse."""

    def doctor(h: History) -> None:
        for take in h.answered("take", queue=queue)[: len(h.of("take", queue=queue, outcome="unknown")) + 1]:
            take["got"] = None

    return doctor


def reorder_pops(h: History) -> None:
    early, *_, late = h.answered("take", queue="popped")
    early["got"], late["got"] = late["got"], early["got"]


def sleep_through_a_put(kind: str, **fields: object) -> Callable[[History], None]:
    def doctor(h: History) -> None:
        put = first(h, "put")
        h.final["popped"].append(put["job"])
        wait = dict(event=kind, node=put["node"], sent=put["time"] - 1, time=put["time"] + 1, wait=2)
        h.events.append(dict(wait, outcome="ok", got=None, **fields))

    return doctor


def pending(h: History) -> Any:
    return h.final["g0"]["pending"]


def lose_pending_entry(h: History) -> None:
    acknowledged = {entry for ack in h.of("ack", group="g0") for entry in ack["ids"]}
    del pending(h)[min(pending(h).keys() - acknowledged)]


def whole_run(h: History, kind: str) -> None:
    h.events.append(dict(event=kind, sent=0, time=h.events[-1]["time"], nodes=range(6)))


CASES: list[tuple[str, str, Callable[[History], object]]] = [
    ("saved", "a saved job is lost", lambda h: h.ledger.remove(first(h, "put")["job"])),
    ("saved", "a refused job is there", lambda h: first(h, "put").update(outcome="refused", got=None)),
    ("saved", "a job is applied twice", lambda h: h.ledger.append(h.ledger[-1])),
    ("atomic", "the stream lacks a job", lambda h: h.stream.pop()),
    ("atomic", "a job outlasts FLUSHDB", lambda h: h.final["databases"][0].insert(0, h.ledger[0])),
    ("identical", "one node differs", lambda h: h.final["working"].pop()),
    ("never_undone", "a read is undone", lambda h: first(h, "look").update(got=[1, "undone"])),
    ("never_undone", "XREAD skips an entry", lambda h: first(h, "follow").update(got=h.stream[1:2], after="0-0")),
    ("popped_once", "BLPOP gives a job twice", repeat("take", queue="popped")),
    ("popped_once", "a pop is undone", lambda h: h.final["sorted"].append(first(h, "take", queue="sorted")["got"])),
    ("popped_once", "BLMOVE drops a job", lambda h: h.final["working"].pop()),
    ("none_lost", "a list loses jobs", lose_job("popped")),
    ("none_lost", "a sorted set loses jobs", lose_job("sorted")),
    ("in_order", "a job overtakes", reorder_pops),
    ("woken", "a pop is not woken", sleep_through_a_put("take", queue="popped")),
    ("woken", "XREAD is not woken", sleep_through_a_put("follow", after="0-0")),
    ("groups", "an entry is delivered twice", repeat("consume")),
    ("groups", "a group goes back", lambda h: h.final["g0"].update(last=h.stream[0][0])),
    ("groups", "a pending entry is lost", lose_pending_entry),
    ("groups", "XACK is undone", lambda h: pending(h).update({first(h, "ack", group="g0")["ids"][0]: ["x", 1]})),
    ("groups", "an entry changes owner", lambda h: pending(h).update({min(pending(h)): ["stranger", 1]})),
    ("writes_resume", "no other zone takes writes", lambda h: whole_run(h, "outage")),
    ("two_zones", "a zone acknowledges alone", lambda h: whole_run(h, "isolated")),
    ("replies", "an endless wait ends", lambda h: first(h, "take").update(got=None, wait=0)),
    ("replies", "a group is forgotten", lambda h: first(h, "consume").update(error="NOGROUP No such key")),
    ("recovers", "a node does not come back", lambda h: h.events.remove(h.of("final")[-1])),
]


def missed(events: list[Event]) -> list[str]:
    """The cases that the judge let pass."""
    names = []
    for check, name, doctor in CASES:
        copies = [dict(event) for event in events]
        final = History(copies).of("final")[0]
        final["state"] = copy.deepcopy(final["state"])
        doctor(history := History(copies))
        if not any(CHECKS[check](History(history.events))):
            names.append(name)
    return names
