"""Judges what the clients of script_clients.py recorded. judge.py registers these checks."""

from __future__ import annotations

import bisect
import collections
import itertools
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]
History = Any  # judge.History, which has no annotations
REQUESTS = ("transfer", "audit", "lock", "unlock", "publish")
EARLY = 0.25  # docs/design/time.md
DELIVERY = 3.0  # a subscriber that is connected this long after its node showed a record is owed the record's message


def answered(h: History, name: str) -> list[Event]:
    return [op for op in h[name] if op["outcome"] == "ok"]


def after_transfer(op: Event, account: str) -> list[Any]:
    version, balance, _ = op["saw"][account]
    return [version + 1, balance + op["amount"] * (1 if account == op["accounts"][1] else -1), op["id"]]


def account_states(h: History) -> Iterator[tuple[Event, str, int, list[Any]]]:
    """Every state of an account that a reply vouches for, as (the request, the account, the position, the state)."""
    for op in answered(h, "audit") + answered(h, "transfer"):
        for account, state in op["saw"].items():
            yield op, account, op["position"] - (op["kind"] == "write"), state
            if op["kind"] == "write":
                yield op, account, op["position"], after_transfer(op, account)


def scripts_atomic(h: History) -> Iterator[str]:
    """A transfer changes both accounts or neither, once at most, and never if it was refused."""
    for op in answered(h, "audit"):
        h.counts["scripts that read every account"] += 1
        if sum(balance for _, balance, _ in op["saw"].values()) or sum(state[0] for state in op["saw"].values()) % 2:
            yield f"half of a transfer is shown: {h.tell(op)}"
    sent = {op["id"]: op for op in h["transfer"]}
    version_by: dict[tuple[str, str], tuple[str, int]] = {}
    h.counts["transfers acknowledged"] = len(answered(h, "transfer"))
    for op, account, _, (version, _, writer) in account_states(h):
        if version and (writer not in sent or sent[writer]["outcome"] == "refused"):
            yield f"{writer} was refused or never sent, and wrote {account}: {h.tell(op)}"
        if version and version_by.setdefault((writer, account), (op["era"], version)) != (op["era"], version):
            yield f"{writer} wrote {account} twice: {h.tell(op)}"


def scripts_one_prefix(h: History) -> Iterator[str]:
    """An account has one state at each position and for each version, and its version never falls."""
    states = collections.defaultdict(list)
    for op, account, position, state in account_states(h):
        states[op["era"], account].append((position, state, op))
    for (_, account), seen in states.items():
        seen.sort(key=lambda entry: entry[:2])
        for (at, state, op), (later_at, later, later_op) in itertools.pairwise(seen):
            if state != later and (later[0] <= state[0] or at == later_at):
                yield f"{account} is {state} at {at} and {later} at {later_at}: {h.tell(op)} and {h.tell(later_op)}"


def script_lock(h: History) -> Iterator[str]:
    """The lock is granted again only after its holder has released it, or its time to live has passed."""
    grants = sorted((op for op in answered(h, "lock") if op["grant"]), key=lambda op: op["position"])
    releases = {op["token"]: op for op in h["unlock"]}
    h.counts["grants of the lock"] = len(grants)
    for held, following in itertools.pairwise(grants):
        if held["era"] != following["era"]:
            continue
        release = releases.get(held["token"], {"outcome": "refused"})
        if release["outcome"] == "ok" and release["grant"]:
            free = release["position"] < following["position"] and release["grant"] == held["grant"]
        else:
            maybe_released = release["outcome"] not in ("ok", "refused") and release["sent"] < following["time"]
            free = maybe_released or following["time"] > held["sent"] + held["ttl"] - EARLY
        if not free or following["grant"] <= held["grant"]:
            yield f"the lock was granted twice: {h.tell(held)} and {h.tell(following)}"


def publications(h: History) -> dict[str, Event]:
    return {op["id"]: op for op in h["transfer"] + h["publish"]}


def inboxes(h: History) -> Iterator[tuple[Event, list[str]]]:
    """Each subscription, with the ids of its messages in the order in which they came."""
    received = collections.defaultdict(list)
    for message in h["message"]:
        received[message["conn"]].append(message["id"])
    for subscriber in h["listening"]:
        yield subscriber, received[subscriber["conn"]]


def messages_once(h: History) -> Iterator[str]:
    """A subscriber gets no message twice, and misses none that was acknowledged while it stayed connected."""
    sent = publications(h)
    acked = sorted((op for op in sent.values() if op["outcome"] == "ok"), key=lambda op: op["position"])
    last_ping = {ping["conn"]: ping["sent"] for ping in h["still_listening"]}
    h.counts["messages delivered"], h.counts["subscriptions"] = len(h["message"]), len(h["listening"])
    elections = [e["time"] for e in h["log"] if e["message"] == "serving as primary"]
    last_message = {message["conn"]: message["time"] for message in h["message"]}
    for subscriber, ids in inboxes(h):
        got, conn = set(ids), subscriber["conn"]
        stayed = sum(subscriber["time"] < time < last_message.get(conn, 0) for time in elections)
        h.counts["failovers that a subscriber stayed through"] += stayed
        if len(got) < len(ids):
            yield f"{len(ids) - len(got)} messages came twice to {h.tell(subscriber)}"
        due = last_ping.get(conn, 0) - DELIVERY
        shown = [op["position"] for op in h.answered if op["node"] == subscriber["node"] and op["time"] < due]
        reached = max([0, *shown, *(sent[op_id].get("position", 0) for op_id in got & sent.keys())])
        owed = acked[: bisect.bisect_right(acked, reached, key=lambda op: op["position"])]
        if missed := [op for op in owed if op["sent"] > subscriber["time"] and op["id"] not in got]:
            yield f"{h.tell(subscriber)} missed {len(missed)} messages, from {h.tell(missed[0])}"


def messages_in_order(h: History) -> Iterator[str]:
    """Acknowledged messages come in the order of their positions, and all subscribers agree on what follows what."""
    sent = publications(h)
    follower: dict[str, str] = {}
    for subscriber, ids in inboxes(h):
        acked = [sent[op_id] for op_id in ids if "position" in sent.get(op_id, {})]
        for first, second in itertools.pairwise(acked):
            if second["position"] < first["position"]:
                yield f"{h.tell(subscriber)} got {h.tell(first)} before {h.tell(second)}"
        owed = (n for n, op_id in enumerate(ids) if op_id in sent and sent[op_id]["sent"] > subscriber["time"])
        for one, following in itertools.pairwise(ids[next(owed, len(ids)) :]):
            if follower.setdefault(one, following) != following:
                yield f"{following} followed {one} for {h.tell(subscriber)}, but {follower[one]} did for another"


def messages_committed(h: History) -> Iterator[str]:
    """No message comes from a request that was refused, or from a script whose writes were undone."""
    sent = publications(h)
    writers = {(op["era"], account, state[0]): state[2] for op, account, _, state in account_states(h)}
    unanswered = {message["id"] for message in h["message"]} - {i for i, op in sent.items() if op["outcome"] == "ok"}
    h.counts["messages whose publisher got no answer"] = len(unanswered)
    for message in h["message"]:
        if message["id"] not in sent or sent[message["id"]]["outcome"] == "refused":
            yield f"it was refused or never sent: {h.tell(message)}"
        for account, version in message.get("versions", {}).items():
            if (writer := writers.get((message["era"], account, version), message["id"])) != message["id"]:
                yield f"{writer} wrote that version of {account}, so this was undone: {h.tell(message)}"


def messages_readable(h: History) -> Iterator[str]:
    """A read that follows a message, on the same node, sees the writes of the message's record."""
    sent, messages = publications(h), {message["id"]: message for message in h["message"]}
    for op in answered(h, "audit"):
        if message := messages.get(op["after"]):
            h.counts["reads just after a message"] += 1
            versions = message["versions"] if message.get("era") == op["era"] else {}
            behind = any(op["saw"][account][0] < version for account, version in versions.items())
            if behind or op["position"] < sent.get(op["after"], {}).get("position", 0):
                yield f"{h.tell(op)} does not show the record of {h.tell(message)}"


CHECKS = (
    scripts_atomic,
    scripts_one_prefix,
    script_lock,
    messages_once,
    messages_in_order,
    messages_committed,
    messages_readable,
)
