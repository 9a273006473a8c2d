"""Judges a record of current_clients.py. Each check yields its complaints."""

import bisect
import collections
import itertools
import statistics
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .current_clients import digest, text, version, whole_state
from .queue_clients import REFUSALS
from .queue_judge import Event

Complaints = Iterator[str]
MAX_LAG, EARLY, LONGEST_GAP = 2.0, 0.25, 5.0
ERRORS = {*REFUSALS, "UNCERTAIN"} - {"UNBLOCKED"}


class Highest:
    """The highest value whose key is below a given one."""

    def __init__(self, pairs: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(pairs)
        self.keys = [key for key, _ in ordered]
        self.values = [0, *itertools.accumulate((value for _, value in ordered), max)]

    def before(self, key: float) -> int:
        return self.values[bisect.bisect_left(self.keys, key)]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.kinds: dict[str, list[Event]] = collections.defaultdict(list)
        self.writes: dict[str, list[Event]] = collections.defaultdict(list)
        self.reads: dict[str, list[Event]] = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            self.kinds[event["event"]].append(event)
        for write in self["write"]:
            self.writes[write["client"]].append(write)
        for read in answered(self["read"]):
            self.reads[read["writer"]] += [read] * ("heads" in read["got"])
        self.settings = self["settings"][0]
        self.requests = self["write"] + self["stray"] + self["plant"] + self["read"]
        self.acks = sorted(answered(self["write"] + self["stray"]), key=lambda event: event["time"])
        self.losses = {loss["era"]: loss for loss in self["loss"]}

    def __getitem__(self, kind: str) -> list[Event]:
        return self.kinds[kind]

    def gap(self, span: Event) -> float:
        """The longest time in it without an acknowledgement."""
        times = [span["sent"], *(ack["time"] for ack in self.acks if within(ack["time"], span)), span["time"]]
        return float(max(later - one for one, later in itertools.pairwise(times)))

    def may_be_lost(self, write: Event) -> bool:
        loss = self.losses.get(write["era"])
        return loss is not None and write["got"]["position"] > loss["position"] and write["time"] >= loss["before"]


def answered(requests: list[Event]) -> list[Event]:
    return [request for request in requests if request["outcome"] == "ok"]


def within(moment: float, span: Event) -> bool:
    return bool(span["sent"] <= moment <= span["time"])


def behind(h: History, current: bool, slack: float) -> Complaints:
    """The reads of that sort that miss what was written, or read as current, so long before they were sent."""
    for writer, reads in h.reads.items():
        known = [(write["time"], write["n"]) for write in answered(h.writes[writer])]
        known += [(read["time"], read["got"]["heads"][0]) for read in reads if read["how"] != "fresh"]
        heads = Highest(known)
        for read in reads:
            if (read["how"] != "fresh") == current and read["got"]["heads"][1] < heads.before(read["sent"] - slack):
                yield f"it misses write {heads.before(read['sent'] - slack)}: {read}"
    positions = Highest((ack["time"], ack["got"]["position"]) for ack in h.acks)
    for read in answered(h["read"]):
        least = positions.before(read["sent"] - slack)
        if (read["how"] != "fresh") == current and read["got"].get("position", least) < least:
            yield f"it is behind position {least}: {read}"


def current(h: History) -> Complaints:
    return behind(h, True, 0)


def fresh(h: History) -> Complaints:
    return behind(h, False, MAX_LAG)


def prefixes(h: History) -> Complaints:
    """What a read or a restore shows has been sent, and is what the writes up to its position have left."""
    for writer, writes in h.writes.items():
        sent = Highest((write["sent"], write["n"]) for write in writes)
        least = Highest((write["got"]["position"], write["n"]) for write in answered(writes))
        exact = {write["n"]: write["got"]["position"] for write in answered(writes) if write["first_try"]}
        placed = [(e["position"], e["heads"][writer], e) for e in h["restored"] if writer in e["heads"]]
        for read in h.reads[writer]:
            got = read["got"]
            head, n = got["heads"][0], got.get("version")
            if head > sent.before(read["time"]):
                yield f"it shows a write that had not been sent: {read}"
            if n is not None and n != version(read["row"], head):
                yield f"its row is not that of its head: {read}"
            if "text" in got and got["text"] != digest(text(writer, n) if n else None):
                yield f"its text is not what was written: {read}"
            placed += [(got["position"], head, read)] if "position" in got else []
        for position, head, event in placed:
            if head < least.before(position + 1) or exact.get(head, 0) > position:
                yield f"{writer}'s head is not {head} at {position}: {str(event)[:400]}"
    for event in h["final"] + h["restored"]:
        for writer, head in event["heads"].items():
            if event["states"][writer] != whole_state(writer, head):
                yield f"{event['event']}: n{event['node']} has other rows than {writer} had written by {head}"


def saved(h: History) -> Complaints:
    """No write is lost but after the position and the time that were named, and no refused one took effect."""
    for final in h["final"]:
        strays = set(final["strays"])
        for write in h["write"] + h["stray"]:
            if write["era"] != final["era"]:
                continue
            is_there = write["token"] in strays if "token" in write else write["n"] <= final["heads"][write["client"]]
            if write["outcome"] == "ok" and not is_there and not h.may_be_lost(write):
                yield f"n{final['node']} lacks {write}"
            if write["outcome"] == "refused" and is_there and "token" in write:
                yield f"n{final['node']} has {write}"
        for writer, head in final["heads"].items():
            undone = [read for read in h.reads[writer] if read["got"]["heads"][0] > head]
            if undone and final["era"] not in h.losses:
                yield f"a write that was read is undone: {undone[0]}"


def one_writer(h: History) -> Complaints:
    """Writes take their positions in the order of time, and only on voters."""
    positions = Highest((ack["time"], ack["got"]["position"]) for ack in h.acks)
    roles = Highest((event["time"], at) for at, event in enumerate(h["roles"]))
    for ack in h.acks:
        if ack.get("first_try", True) and ack["got"]["position"] <= positions.before(ack["sent"]):
            yield f"it is not after position {positions.before(ack['sent'])}: {ack}"
        if all(ack["node"] not in h["roles"][roles.before(ack[end])]["voters"] for end in ("sent", "time")):
            yield f"a reader took a write: {ack}"


def jumps(h: History) -> Complaints:
    highest: dict[int, int] = collections.defaultdict(int)
    for request in h.acks + answered(h["read"]):
        highest[request["era"]] = max(highest[request["era"]], request["got"].get("position", 0))
    for jump in h["jump"]:
        given = max(highest.values()) if jump["era"] is None else highest[jump["era"]]
        if not isinstance(jump["at"], list) or not given < jump["at"][0] < 2**53:
            yield f"positions have not jumped past {given}: {jump}"
        if jump["told"] not in (["TRIMMED"] if jump["era"] is None else ["TRIMMED", True]):
            yield f"a consumer is not told to scan again: {jump}"


def fields(h: History) -> Complaints:
    """A field goes at its deadline, at one position on every node, and for good."""
    for writer, writes in h.writes.items():
        deadlines = {write["n"]: write["deadline"] for write in writes if write["deadline"]}
        by_deadline = sorted((deadline, n) for n, deadline in deadlines.items())
        blocks = sorted((r for r in h.reads[writer] if r["way"] == "block"), key=lambda r: r["got"]["position"])
        for read in blocks:
            got, start = read["got"], bisect.bisect(by_deadline, (read["time"] + EARLY, 0))
            due = {n for _, n in by_deadline[start : start + 1000] if n <= got["heads"][0]}
            if early := due - set(got["stories"]):
                yield f"the fields {early} have gone early: {read}"
            if late := [n for n in got["stories"] if deadlines.get(n, 0) < read["sent"] - MAX_LAG - EARLY]:
                yield f"the fields {late} are shown late: {read}"
            if got["count"] != len(got["stories"]):
                yield f"HLEN and HKEYS differ: {read}"
        for one, later in itertools.pairwise(read["got"] for read in blocks):
            back = [n for n in set(later["stories"]) - set(one["stories"]) if n <= one["heads"][0]]
            if back or (one["position"] == later["position"] and one["stories"] != later["stories"]):
                yield f"{writer}'s fields differ: {one}, and then {later}"


def sweep_times(h: History) -> list[float]:
    return sorted(swept["time"] - swept["sent"] for swept in h["swept"])


def sweeps(h: History) -> Complaints:
    times = sweep_times(h)
    if not times or statistics.median(times) > 1 or times[-1] > 60:
        yield f"sweeps took {times[len(times) // 2 :]} s"


def waits(h: History) -> Complaints:
    """With no primary a current read waits. It is refused once its node is 2 s behind, which may have begun earlier."""
    for span in h["no_primary"]:
        for read in h["read"]:
            if read["how"] == "current" and read["node"] in span["nodes"] and within(read["sent"], span):
                if "error" in read and read["time"] < span["sent"] + MAX_LAG / 2:
                    yield f"it was refused at once: {read}"
                if read["time"] - read["sent"] > MAX_LAG + 1:
                    yield f"it waited too long: {read}"


def stalls(h: History) -> Complaints:
    """A stall that the machine has made longer is not judged."""
    for span in h["stall"]:
        for request in h.requests if span["length"] < 0.35 else []:
            if within(request["time"], span) and request["node"] == span["primary"] and request["outcome"] != "ok":
                yield f"after a stall of {span['length']:.2f} s: {request}"


def writes_resume(h: History) -> Complaints:
    for span in h["expect"]:
        if span["writes"] and h.gap(span) > LONGEST_GAP:
            yield f"no write for {h.gap(span):.1f} s: {span}"
    yield from (f"it kept its role: {e}" for e in h["sick"] if not e["moved"] or e["time"] - e["sent"] > 10)
    yield from (f"a bulk load was refused: {bulk}" for bulk in h["bulk"] if bulk["errors"])


def regions(h: History) -> Complaints:
    for span in h["serves"]:
        serving = {read["node"] for read in answered(h["read"]) if within(read["sent"], span)}
        if silent := set(span["nodes"]) - serving:
            yield f"{silent} serve nothing while another reader is frozen: {span}"
    names = h.settings["regions"]
    for offer in h["offered"]:
        if {names[slot] for slot in offer["backups"]} != {names[offer["node"]]}:
            yield f"Sentinel does not offer its own region's backups: {offer}"


def announcements(h: History) -> Complaints:
    yield from (str(event) for event in h["announced"] if event["heard"] != ["+sdown", "-sdown"])


def archives(h: History) -> Complaints:
    positions = Highest((ack["time"], ack["got"]["position"]) for ack in h.acks)
    for archive in h["archive"]:
        if archive["hung"] or (
            archive["position"] is not None and archive["position"] < positions.before(archive["sent"])
        ):
            yield f"it hangs, or lacks position {positions.before(archive['sent'])}: {archive}"


def memory(h: History) -> Complaints:
    """These clients are far from filling their budget."""
    limit = 1.1 * h.settings["memory"] + 200
    yield from (f"over {limit:.0f} MiB: {stop}" for stop in h["stop"] if stop["peak_mib"] > limit)


def recovers(h: History) -> Complaints:
    yield from (f"{event['promise']}: {event['text']}" for event in h["broken"])
    yield from (f"a node ended by itself: {event}" for event in h["exit"])
    yield from (str(event) for event in h["log"] if "panicked" in event.get("message", ""))
    for request in h.requests:
        allowed = {"MOVED", "CLUSTERDOWN", *ERRORS} if request.get("how") == "cluster" else ERRORS
        if "error" in request and request["error"].split()[0] not in allowed:
            yield f"an error that the contract lacks: {request}"
    if not h["final"]:
        yield "no node was read back"


SAFETY = (current, fresh, prefixes, saved, one_writer, jumps, fields, archives)
SERVICE = (sweeps, waits, stalls, writes_resume, regions, announcements, memory, recovers)
CHECKS: dict[str, Callable[[History], Complaints]] = {check.__name__: check for check in SAFETY + SERVICE}


def judge(events: list[Event]) -> tuple[dict[str, list[str]], dict[str, Any]]:
    h = History(events)
    return {name: complaints for name, check in CHECKS.items() if (complaints := list(check(h)))}, count(h)


def count(h: History) -> dict[str, Any]:
    def spread(values: list[float]) -> list[float]:
        """The median, the 99th percentile and the greatest."""
        return [round(sorted(values)[int(share * (len(values) - 1))], 3) for share in (0.5, 0.99, 1) if values]

    def lengths(spans: Iterable[Event]) -> list[float]:
        return [span["time"] - span["sent"] for span in spans]

    finals = {writer: head for final in h["final"] for writer, head in final["heads"].items()}
    beside_bulk = [w for w in answered(h["write"]) if any(within(w["sent"], bulk) for bulk in h["bulk"])]
    return {
        "requests": len(h.requests),
        "acknowledged": len(h.acks),
        "reads": collections.Counter(read["how"] for read in answered(h["read"])),
        "fresh reads that were not current": sum(1 for _ in behind(h, False, 0)),
        "errors": collections.Counter(r["error"].split()[0] for r in h.requests if "error" in r),
        "faults": collections.Counter(fault["name"] for fault in h["fault"]),
        "writes given up": sum(w["n"] > finals.get(w["client"], w["n"]) for w in answered(h["write"])),
        "gaps in writes": spread([h.gap(span) for span in h["expect"] if span["writes"]]),
        "gaps after a kill": [round(h.gap(span), 2) for span in h["no_primary"] if span["killed"]],
        "stalls": [round(span["length"], 2) for span in h["stall"]],
        "sick primaries": spread(lengths(h["sick"])),
        "promotions": spread(lengths(loss for loss in h["loss"] if loss["before"])),
        "sweeps": spread(sweep_times(h)),
        "writes": spread(lengths(answered(h["write"]))),
        "writes beside a bulk load": spread(lengths(beside_bulk)),
        "archives": collections.Counter("failed" if a["position"] is None else "whole" for a in h["archive"]),
        "restores": len(h["restored"]),
        "jumps": len(h["jump"]),
        "peak MiB": max((stop["peak_mib"] for stop in h["stop"]), default=0),
        "engine's caches and live MiB": [[e["cached_mib"], e["live_mib"]] for e in h["caches"][::6]],
        "generator's writes": sum(crowd["writes"] for crowd in h["crowd"]),
    }
