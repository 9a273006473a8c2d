"""Judges a record of queue_clients.py. Each check yields one complaint for each thing that is wrong."""

import bisect
import collections
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .queue_clients import GROUPS, REFUSALS

Event = dict[str, Any]
Complaints = Iterator[str]
QUEUES = ("popped", "moved", "sorted")
CHECKS: dict[str, Callable[["History"], Complaints]] = {}


def check(function: Callable[["History"], Complaints]) -> Callable[["History"], Complaints]:
    CHECKS[function.__name__] = function
    return function


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = sorted(events, key=lambda event: event["time"])
        self.final: dict[str, Any] = next((event["state"] for event in self.of("final")), {})
        self.ledger: list[str] = self.final.get("ledger", [])
        self.stream: list[list[str]] = self.final.get("stream", [])
        self.job_index = {job: index for index, job in enumerate(self.ledger)}
        self.entry_index = {"0-0": -1} | {entry: index for index, (entry, _) in enumerate(self.stream)}
        self.puts = {event["job"]: event for event in self.of("put")}

    def of(self, kind: str, **fields: object) -> list[Event]:
        return [event for event in self.events if event["event"] == kind and fields.items() <= event.items()]

    def answered(self, kind: str, **fields: object) -> list[Event]:
        """The requests whose reply was neither nil nor an error."""
        return [event for event in self.of(kind, **fields) if event["got"] is not None]


def repeated(items: Iterable[str]) -> list[str]:
    return [item for item, count in collections.Counter(items).items() if count > 1]


@check
def saved(h: History) -> Complaints:
    """An acknowledged job is where its reply said. A refused one is nowhere, and none is there twice."""
    for put in h.answered("put"):
        length, entry = put["got"]
        if not h.job_index.get(put["job"]) == h.entry_index.get(entry) == length - 1:
            yield f"lost or moved: {put}"
    for job in h.ledger:
        if job not in h.puts or h.puts[job]["outcome"] == "refused":
            yield f"{job} was refused or never sent, and is there: {h.puts.get(job)}"
    yield from (f"{job} was applied twice" for job in repeated(h.ledger))


@check
def atomic(h: History) -> Complaints:
    """The stream and the other databases are what the ledger's blocks give, in its order."""
    if [job for _, job in h.stream] != h.ledger:
        yield "the stream differs from the ledger"
    databases: list[list[str]] = [[], []]
    for job in h.ledger:
        databases[0].append(job)
        if job.endswith("s"):
            databases.reverse()
        elif job.endswith("f"):
            databases[0].clear()
    if databases != h.final["databases"]:
        yield "databases 5 and 6 differ from the ledger"


@check
def identical(h: History) -> Complaints:
    yield from (f"n{event['node']} ended with other data" for event in h.of("final") if event["state"] != h.final)


@check
def never_undone(h: History) -> Complaints:
    """A read on any node shows a prefix of the final ledger, and XREAD the very next entries."""
    for look in h.answered("look"):
        length, last = look["got"]
        if length and h.job_index.get(last) != length - 1:
            yield f"not a prefix: {look}"
    for follow in h.answered("follow"):
        start = h.entry_index.get(follow["after"], len(h.stream)) + 1
        if follow["got"] != h.stream[start : start + len(follow["got"])]:
            yield f"not the next entries: {follow}"


@check
def popped_once(h: History) -> Complaints:
    """No job is given to two clients, or given and still queued. BLMOVE keeps every job."""
    for queue in QUEUES:
        jobs = [take["got"] for take in h.answered("take", queue=queue)] + h.final[queue]
        yield from (f"{job} came out of {queue} twice" for job in repeated(jobs))
        yield from (f"{job} came out of {queue}, and is not in the ledger" for job in jobs if job not in h.job_index)
    if h.final["working"] + h.final["moved"] != h.ledger:
        yield "the two lists of BLMOVE do not add up to the ledger"


@check
def none_lost(h: History) -> Complaints:
    """Each job that nobody got needs a pop of its own, which was in flight at the right time and has no answer."""
    for queue in QUEUES:
        taken = {take["got"]: take["time"] for take in h.answered("take", queue=queue)}
        queued, missing, gone_by = set(h.final[queue]), [], math.inf
        for job in reversed(h.ledger):
            if job in taken and queue != "sorted":
                gone_by = min(gone_by, taken[job])
            elif job not in taken and job not in queued and job in h.puts:
                missing.append((gone_by, h.puts[job]["sent"], job))
        pops = sorted(
            (math.inf if take.get("timed_out") else take["time"], take["sent"])
            for take in h.of("take", queue=queue, outcome="unknown")
        )
        for gone_by, put_at, job in sorted(missing):
            if pop := next(((end, start) for end, start in pops if start <= gone_by and end >= put_at), None):
                pops.remove(pop)
            else:
                yield f"{job} left {queue}, and no unanswered pop can have taken it: {h.puts[job]}"


@check
def in_order(h: History) -> Complaints:
    """A list or a group gives no job to a request that was sent after a later job had been received."""
    deliveries = [[(take["got"], take) for take in h.answered("take", queue=queue)] for queue in QUEUES[:2]]
    deliveries += [[(job, e) for e in h.answered("consume", group=group) for _, job in e["got"]] for group in GROUPS]
    for delivered in deliveries:
        latest = -math.inf
        for job, event in sorted(delivered, key=lambda pair: h.job_index.get(pair[0], -1)):
            if job in h.job_index and event["time"] < (latest := max(latest, event["sent"])):
                yield f"{job} overtook an earlier job: {event}"


@check
def woken(h: History) -> Complaints:
    """No wait ends with nil beside a job that its node had acknowledged in time, and that was still there."""
    puts = h.answered("put")

    def came_in_time(wait: Event) -> Iterator[str]:
        timeout = wait["sent"] + 0.95 * wait["wait"]
        start, end = (bisect.bisect(puts, at, key=lambda put: put["time"]) for at in (wait["sent"], timeout))
        return (put["job"] for put in puts[start:end] if put["node"] == wait["node"])

    for queue in QUEUES:
        there_until = {take["got"]: take["sent"] for take in h.answered("take", queue=queue)}
        there_until |= dict.fromkeys(h.final[queue], math.inf)
        for take in h.of("take", queue=queue, outcome="ok", got=None):
            missed = (job for job in came_in_time(take) if there_until.get(job, 0) > take["time"])
            yield from (f"{job} did not wake {take}" for job in missed)
    for follow in h.of("follow", outcome="ok", got=None):
        seen = h.entry_index.get(follow["after"], math.inf)
        yield from (f"{job} did not wake {follow}" for job in came_in_time(follow) if h.job_index.get(job, -1) > seen)


@check
def groups(h: History) -> Complaints:
    """A group delivers each entry once. It is then pending for that consumer, exactly until it is acknowledged."""
    for group in GROUPS:
        reads, pending = h.answered("consume", group=group), h.final[group]["pending"]
        delivered = {entry: job for entry, job in h.stream[: h.entry_index.get(h.final[group]["last"], -1) + 1]}
        received = [(entry, job, read["client"]) for read in reads for entry, job in read["got"]]
        yield from (f"{group} delivered {entry} twice" for entry in repeated(entry for entry, _, _ in received))
        yield from (f"{group} forgot delivering {entry}" for entry, job, _ in received if delivered.get(entry) != job)
        yield from (f"{entry} is pending in {group}, and undelivered" for entry in pending.keys() - delivered.keys())
        yield from (f"XACK miscounted: {a}" for a in h.answered("ack", group=group) if a["got"] != len(a["ids"]))
        owners = {entry: {client} for entry, _, client in received}
        unanswered = {read["client"] for read in h.of("consume", group=group, outcome="unknown")}
        acks = {entry: ack["outcome"] for ack in h.of("ack", group=group) for entry in ack["ids"]}
        for entry in delivered:
            if entry not in pending:
                if acks.get(entry, "refused") == "refused":
                    yield f"{entry} is not pending in {group}, and nobody acknowledged it"
            elif acks.get(entry) == "ok":
                yield f"{entry} is pending in {group} after its XACK"
            elif pending[entry][0] not in owners.get(entry, unanswered) or pending[entry][1] != 1:
                yield f"{entry} in {group} has the wrong owner or count: {pending[entry]}"


def gaps(h: History) -> Iterator[tuple[float, Event]]:
    """For each outage, how long it took until another zone acknowledged a new write."""
    puts = h.answered("put")
    for outage in h.of("outage"):
        during = (put for put in puts if outage["sent"] <= put["sent"] and put["time"] <= outage["time"])
        first = next((put["time"] for put in during if put["node"] not in outage["nodes"]), math.inf)
        yield first - outage["sent"], outage


@check
def writes_resume(h: History) -> Complaints:
    yield from (f"no write was acknowledged during {outage}" for gap, outage in gaps(h) if gap == math.inf)


@check
def two_zones(h: History) -> Complaints:
    """A zone that is cut off acknowledges no write, and serves no pop."""
    writes = h.answered("put") + h.answered("take") + h.answered("consume")
    for cut, write in itertools.product(h.of("isolated"), writes):
        if write["node"] in cut["nodes"] and cut["sent"] < write["sent"] and write["time"] < cut["time"]:
            yield f"acknowledged by one zone alone: {write}"


@check
def replies(h: History) -> Complaints:
    """Only documented errors occur, and no wait ends with nil before its timeout. Clocks may be 5% fast."""
    for event in h.events:
        if "outcome" in event and "error" in event and event["error"].split()[0] not in {*REFUSALS, "UNCERTAIN"}:
            yield f"an undocumented error: {event}"
        got_nil = "wait" in event and event.get("outcome") == "ok" and event["got"] is None
        if got_nil and event["time"] - event["sent"] < 0.95 * (event["wait"] or math.inf):
            yield f"nil before the timeout: {event}"


@check
def recovers(h: History) -> Complaints:
    yield from (f"{event['promise']}: {event['text']}" for event in h.of("broken"))
    yield from (f"a node ended by itself: {event}" for event in h.of("exit"))
    yield from (str(event) for event in h.of("log") if "panicked" in event["message"])
    if len(h.of("final")) != h.of("settings")[0]["nodes"]:
        yield "not every node could be read back"


def judge(events: list[Event]) -> tuple[dict[str, list[str]], dict[str, Any]]:
    """The complaints of each check that has any, and counts of what was seen."""
    history = History(events)
    names = CHECKS if history.final else ["writes_resume", "two_zones", "replies", "recovers"]
    return {name: complaints for name in names if (complaints := list(CHECKS[name](history)))}, count(events)


def count(events: list[Event]) -> dict[str, object]:
    h = History(events)
    requests = [event for event in events if "client" in event and "outcome" in event]
    return {
        "requests": len(requests),
        "answered": {kind: len(h.answered(kind)) for kind in ("put", "take", "consume", "ack", "follow", "look")},
        "unanswered": collections.Counter(event["event"] for event in requests if event["outcome"] == "unknown"),
        "errors": collections.Counter(event["error"].split()[0] for event in requests if "error" in event),
        "faults": collections.Counter(event["name"] for event in h.of("fault")),
        "seconds until writes resumed": sorted(round(gap, 1) for gap, _ in gaps(h)),
        "writes of the load generator": sum(event["writes"] for event in h.of("crowd")),
    }
