"""Doctors a record of keyspace_clients.py that has passed. The named check must then fail."""

from collections.abc import Callable

from .keyspace_judge import CHECKS, History, whole_scans
from .queue_judge import Event


def last(h: History, kind: str) -> Event:
    """The largest of the final reads, where no write is in doubt."""
    return max(h.reads[kind][-3:], key=lambda read: read["count"])


def forget_flushes(action: str) -> Callable[[History], None]:
    """The store has flushed where the clients only deleted nothing."""

    def doctor(h: History) -> None:
        events = [event | {"action": "delete"} if event.get("action") == action else event for event in h.events]
        h.timelines = History(events).timelines

    return doctor


def skip_key(h: History) -> None:
    pages, stayed = whole_scans(h)[0]
    for page in pages:
        page["keys"] = f"{int(page['keys'], 16) & ~(stayed & -stayed):x}"


def flip_key(read: Event, number: int) -> None:
    keys = int(read["keys"], 16) ^ 1 << number
    read.update(keys=f"{keys:x}", count=keys.bit_count())


def first_write(h: History) -> Event:
    return next(change for change in h.changes if "size" in change)


CASES: list[tuple[str, str, Callable[[History], object]]] = [
    ("writes", "a write is never answered", lambda h: h.changes.pop()),
    ("writes", "a write finds keys that are gone", lambda h: first_write(h).update(got=[0, [0, 0, 0, 1]])),
    ("writes", "a write's position is out of order", lambda h: h.changes[-1].update(position=1)),
    ("sizes", "DBSIZE is one too high", lambda h: last(h, "size").update(count=last(h, "size")["count"] + 1)),
    ("sizes", "counts and FLUSHDB disagree", forget_flushes("FLUSHDB")),
    ("listings", "lists and FLUSHDB disagree", forget_flushes("FLUSHDB")),
    ("listings", "KEYS is wrong by one key", lambda h: flip_key(last(h, "keys"), 5)),
    ("listings", "KEYS gives a key twice", lambda h: last(h, "keys").update(count=last(h, "keys")["count"] + 1)),
    ("listings", "SCAN gives a key that is not there", lambda h: flip_key(h.reads["page"][0], 10**5)),
    ("listings", "SCAN gives another database's key", lambda h: h.reads["page"][0].update(others=["era"])),
    ("scans", "a scan skips a key", skip_key),
    ("fresh", "a node ends without the last write", lambda h: last(h, "size").update(position=1)),
]


def missed(events: list[Event]) -> list[str]:
    """The cases that the judge let pass."""
    names = []
    for check, name, doctor in CASES:
        doctor(history := History(events))
        if not any(CHECKS[check](history)):
            names.append(name)
    return names
