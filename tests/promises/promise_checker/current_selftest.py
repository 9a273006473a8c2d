"""Doctors a record of current_clients.py that has passed. The named check must then fail."""

import copy
from collections.abc import Callable

from .current_clients import STORY_EVERY
from .current_judge import CHECKS, History, answered
from .queue_judge import Event


def own(event: Event) -> Event:
    """Makes the event safe to change: it is put back after the case."""
    CHANGED.append((event, copy.deepcopy(event)))
    return event


def read(h: History, way: str, how: str = "current") -> Event:
    """One from the middle of the first era."""
    reads = [r for r in answered(h["read"]) if (r["way"], r["how"], r["era"]) == (way, how, 0)]
    reads = [r for r in reads if r["got"].get("stories", True) and r["got"].get("version", True)]
    return own(reads[len(reads) // 2])


def send_later(h: History, way: str, how: str, seconds: float) -> None:
    """The read gets the same answer so long after its writer's next write was acknowledged."""
    event = read(h, way, how)
    head = event["got"].get("heads", [0])[-1]
    later = (w for w in answered(h.writes[event["writer"]]) if w["n"] > head and w["sent"] > event["time"])
    event["sent"] = event["time"] = next(later)["time"] + seconds


def stay_behind(h: History, way: str) -> None:
    """A row's read gets what it would have before the row's last write."""
    event = read(h, way)
    event["got"]["heads"] = [0, 0]


def move_deadline(h: History, seconds: float) -> None:
    event = read(h, "block")
    shown = event["got"]["stories"]
    n = shown[0] if seconds < 0 else next(n for n in range(STORY_EVERY, shown[-1], STORY_EVERY) if n not in shown)
    for write in h.writes[event["writer"]]:
        if write["n"] == n:
            own(write)["deadline"] = event["time"] + seconds


def hide_field(h: History) -> None:
    """The field that has the longest to live goes, with its deadline made to fit, and comes back."""
    event = read(h, "block")
    event["got"].update(stories=event["got"]["stories"][:-1], count=event["got"]["count"] - 1)


def lose_write(h: History) -> None:
    final = own(h["final"][-1])
    final["heads"] = {writer: head - 2 for writer, head in final["heads"].items()}


def name_more(h: History, **named: float) -> None:
    """A loss promises a write that is not there."""
    lose_write(h)
    h.losses[h["final"][-1]["era"]] = {"position": 0, "before": 0} | named


def add(h: History, kind: str, **fields: object) -> None:
    h[kind].append({"event": kind, "sent": 0, "time": 0} | fields)


def refuse(h: History, kind: str, after: float, took: float) -> None:
    event = read(h, "head")
    span = {"sent": event["sent"] - after, "time": event["sent"] + 9, "length": 0.2}
    event.update(outcome="refused", error="MASTERDOWN", time=event["sent"] + took)
    add(h, kind, nodes=[event["node"]], primary=event["node"], **span)


def stray(h: History) -> Event:
    return own([e for e in answered(h["stray"]) if e["era"] == h["final"][-1]["era"]][-1])


def restore_early(h: History) -> None:
    add(h, "restored", **{**h["final"][0], "position": h.acks[0]["got"]["position"]})


def offer_far_backup(h: History) -> None:
    h.settings = h.settings | {"regions": ["east", "west"]}
    h.kinds["offered"] = [{"node": 0, "backups": [0, 1]}]


CHANGED: list[tuple[Event, Event]] = []
CASES: list[tuple[str, str, Callable[[History], object]]] = [
    ("current", "a read misses one write", lambda h: send_later(h, "head", "current", 1e-6)),
    ("current", "so does a script", lambda h: send_later(h, "script", "current", 1e-6)),
    ("current", "so does the feed", lambda h: send_later(h, "feed", "current", 1e-6)),
    ("current", "so does a cache", lambda h: send_later(h, "cache", "cache", 1e-6)),
    ("current", "so does the cluster port", lambda h: send_later(h, "head", "cluster", 1e-6)),
    ("current", "a row is stale", lambda h: stay_behind(h, "row")),
    ("current", "a member is stale", lambda h: stay_behind(h, "member")),
    ("fresh", "a read is over 2 s behind", lambda h: send_later(h, "head", "fresh", 2.001)),
    ("prefixes", "a read shows the future", lambda h: read(h, "head")["got"].update(heads=[10**9] * 2)),
    ("prefixes", "a block is torn", lambda h: read(h, "block")["got"].update(version=10**9)),
    ("prefixes", "a text is wrong", lambda h: read(h, "row")["got"].update(text="")),
    ("prefixes", "a read names another position", lambda h: read(h, "script")["got"].update(position=2**52)),
    ("prefixes", "a node ends with other rows", lose_write),
    ("prefixes", "a restore has later writes", restore_early),
    ("saved", "a write is lost", lose_write),
    ("saved", "one is lost before the named position", lambda h: name_more(h, position=2**53)),
    ("saved", "one is lost before the named time", lambda h: name_more(h, before=2**53)),
    ("saved", "a refused write took effect", lambda h: stray(h).update(outcome="refused")),
    ("one_writer", "an old primary takes a write", lambda h: stray(h)["got"].update(position=1)),
    ("one_writer", "a reader takes a write", lambda h: stray(h).update(node=9)),
    ("jumps", "positions repeat", lambda h: add(h, "jump", era=0, at=[2, 0], told=True)),
    ("jumps", "they pass 2^53", lambda h: add(h, "jump", era=0, at=[2**53, 0], told=True)),
    ("jumps", "a consumer is not told", lambda h: add(h, "jump", era=None, at=[2**52, 0], told=False)),
    ("fields", "a field goes early", lambda h: move_deadline(h, 0.3)),
    ("fields", "a field stays", lambda h: move_deadline(h, -9)),
    ("fields", "a field comes back", hide_field),
    ("fields", "HLEN counts an expired field", lambda h: read(h, "block")["got"].update(count=-1)),
    ("sweeps", "a sweep takes over a minute", lambda h: add(h, "swept", time=61)),
    ("waits", "a current read does not wait", lambda h: refuse(h, "no_primary", 0.1, 0.1)),
    ("waits", "it waits too long", lambda h: refuse(h, "no_primary", 0.1, 3.1)),
    ("stalls", "a stall brings a refusal", lambda h: refuse(h, "stall", 0.1, 0.1)),
    ("writes_resume", "writes stop", lambda h: add(h, "expect", writes=True, time=5.1)),
    ("writes_resume", "a sick primary stays", lambda h: add(h, "sick", moved=True, time=10.1)),
    ("writes_resume", "a bulk load is refused", lambda h: add(h, "bulk", errors=["TRYAGAIN"])),
    ("regions", "a region stops with its relay", lambda h: add(h, "serves", nodes=[3], time=2)),
    ("regions", "a far backup is offered", offer_far_backup),
    ("announcements", "a reader's return is not told", lambda h: add(h, "announced", heard=["+sdown"])),
    ("archives", "an archive lacks a write", lambda h: add(h, "archive", sent=2**53, position=1, hung=False)),
    ("memory", "a node outgrows it", lambda h: add(h, "stop", peak_mib=1.1 * h.settings["memory"] + 201)),
    ("recovers", "an unknown error", lambda h: stray(h).update(error="ERR")),
]


def missed(events: list[Event]) -> list[str]:
    """The cases that the judge let pass."""
    names = []
    for check, name, doctor in CASES:
        doctor(history := History(events))
        if not any(CHECKS[check](history)):
            names.append(name)
        while CHANGED:
            event, original = CHANGED.pop()
            event.clear()
            event.update(original)
    return names
