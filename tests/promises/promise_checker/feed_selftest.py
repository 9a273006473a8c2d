"""Doctors a real record that has passed, as a faulty store would have changed it. The named check must then fail."""

import multiprocessing
from collections.abc import Callable
from typing import Any

from .feed_judge import CHECKS, History
from .queue_judge import Event

Records = list[list[Any]]
RECORD: list[Event] = []  # which the workers inherit


def edit_feed(h: History, position: int, keys: list[str]) -> None:
    """Every node lists the record so. With no keys, it is left out."""
    for reply in h.answered("changes"):
        records = [[at, keys if at == position else old] for at, old in reply["got"]]
        reply["got"] = [record for record in records if record[1] != []]


def edit_reply(change: Callable[[Records], Records]) -> Callable[[History], None]:
    def doctor(h: History) -> None:
        reply = [reply for reply in h.answered("changes", pattern="l:*") if len(reply["got"]) > 2][-1]
        reply["got"] = change(reply["got"])

    return doctor


def answer_to(h: History, command: str) -> Event:
    """The first answer to a write with that command, which was sent only once before it."""
    names = (name for name, write in h.writes.items() if any(command in words for words in write["commands"]))
    alone = (name for name in names if len(h.attempts[name]) == 1)
    return h.first_answer[next(alone)]


def edit_keys(change: Callable[[list[str]], list[str]]) -> Callable[[History], None]:
    def doctor(h: History) -> None:
        position = answer_to(h, "INCRBY")["position"]
        edit_feed(h, position, change(h.feed[position] or []))

    return doctor


def sweeps(h: History) -> list[int]:
    return [position for position in h.positions if not h.names(position)]


def never_sweep(h: History) -> None:
    swept = set(sweeps(h))
    for reply in h.answered("changes"):
        reply["got"] = [record for record in reply["got"] if record[0] not in swept]


def sweep_early(h: History) -> None:
    for reply in h.answered("changes"):
        reply["time"] -= 60


def lengthen_deadline(h: History) -> None:
    answer = answer_to(h, "PX")
    answer["got"] = [*answer["got"][:-1], answer["got"][-1] + 600_000]


def repeat(h: History, **fields: object) -> None:
    h.events.append({**answer_to(h, "INCRBY"), "time": h.events[-1]["time"], **fields})


def edit_state(event: str, value: object) -> Callable[[History], None]:
    def doctor(h: History) -> None:
        dump = h.of(event)[-1]
        dump["state"] = {**dump["state"], "l:write:operator/1": value}

    return doctor


def restore_before_last_write(h: History) -> None:
    dump = h.of("restored")[-1]
    dump["position"] = max(p for p in h.positions if p <= dump["position"] and h.names(p)) - 1


def by_time(h: History) -> Event:
    return min((e for e in h.of("restore") if isinstance(e["until"], float)), key=lambda event: event["until"])


def refuse(h: History, gap: int, **fields: object) -> None:
    reply = h.of("changes")[-1]
    reply.update(fields, outcome="refused", got=None, error=f"TRIMMED {reply['after'] + 1 + gap} is the first")


CASES: list[tuple[str, str, Callable[[History], object]]] = [
    ("exactly_once", "a write is in no record", edit_keys(lambda keys: [])),
    ("exactly_once", "a write runs twice", lambda h: edit_feed(h, sweeps(h)[-1], ["l:write:operator/1"])),
    ("same_reply", "a repeat gets another reply", lambda h: repeat(h, got=[2])),
    ("same_reply", "a repeat gets an earlier position", lambda h: repeat(h, position=1)),
    ("same_reply", "a write is listed elsewhere", lambda h: answer_to(h, "INCRBY").update(position=10**12)),
    ("real_time", "a write overtakes", lambda h: h.first_answer[h.flushes[0]].update(time=1)),
    ("errors", "a number is forgotten early", lambda h: repeat(h, got=None, error="TOOOLD")),
    ("errors", "a forgotten number runs", lambda h: repeat(h, too_old=True)),
    ("one_feed", "a node skips a record", edit_reply(lambda records: records[:-2] + records[-1:])),
    ("one_feed", "a node repeats a record", edit_reply(lambda records: records + records[-1:])),
    ("one_feed", "a node reorders records", edit_reply(lambda records: records[::-1])),
    ("one_feed", "a record is undone", edit_reply(lambda records: [*records[:-1], [records[-1][0], ["l:text:x"]]])),
    ("one_feed", "a record is listed early", lambda h: h.answered("read")[0].update(floor=10**12)),
    ("feed_keys", "a key is left out", edit_keys(lambda keys: [key for key in keys if ":count:" not in key])),
    ("feed_keys", "a key is made up", edit_keys(lambda keys: [*keys, "l:text:x"])),
    ("trimmed", "TRIMMED names no gap", lambda h: refuse(h, 0)),
    ("trimmed", "a log is trimmed early", lambda h: refuse(h, 5, time=1)),
    ("one_prefix", "a write gets a wrong reply", lambda h: answer_to(h, "INCRBY").update(got=[2, -2, 0, -2])),
    ("one_prefix", "a read misses a key", lambda h: h.answered("read")[-1].update(got={"l:text:x": "x"})),
    ("deadlines", "a time to live is too long", lengthen_deadline),
    ("deadlines", "keys are swept early", sweep_early),
    ("deadlines", "keys are never swept", never_sweep),
    ("saved", "a node loses a write", edit_state("final", None)),
    ("saved", "a node counts a write twice", edit_state("final", "2")),
    ("restored_state", "a restore loses a write", edit_state("restored", None)),
    ("restored_state", "a restore has one write too many", restore_before_last_write),
    ("restored_point", "the archive ends early", lambda h: h.of("covered")[0].update(last=h.positions[-1] - 1)),
    ("restored_point", "an uncovered point is restored", lambda h: h.of("restore")[0].update(position=1)),
    ("restored_point", "a time gives too little", lambda h: by_time(h).update(position=1)),
    ("restored_point", "a time gives too much", lambda h: by_time(h).update(position=10**12)),
]


def is_caught(case: int) -> bool:
    """A doctor replaces an event's fields, and never changes what is in them."""
    check, _, doctor = CASES[case]
    doctor(history := History([dict(event) for event in RECORD]))
    return any(CHECKS[check](History(history.events)))


def missed(events: list[Event]) -> list[str]:
    """The cases that the judge let pass."""
    RECORD[:] = events
    with multiprocessing.get_context("fork").Pool(6) as pool:
        caught = pool.map(is_caught, range(len(CASES)), chunksize=1)
    return [name for (_, name, _), was_caught in zip(CASES, caught, strict=True) if not was_caught]
