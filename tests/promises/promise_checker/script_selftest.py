"""A sound history of scripts and messages, and violations to plant in it. selftest.py runs them."""

from typing import Any

Event = dict[str, Any]
NEW = [0, 0, ""]


def sound_history() -> dict[str, Event]:
    """Three transfers from a to b, of which t2 gets no answer; three grants of the lock; and two subscribers."""
    events: dict[str, Event] = {"settings": dict(event="settings", time=0, seed=1, memory=64)}

    def request(label: str, event: str, time: float, position: int, **fields: Any) -> None:
        usual = dict(sent=time - 0.01, node=0, kind="write", outcome="ok", era="", id=label)
        events[label] = {**usual, "event": event, "time": time, "position": position, **fields}

    def accounts(n: int) -> dict[str, list[Any]]:
        return dict(a=[n, -5 * n, f"t{n}"], b=[n, 5 * n, f"t{n}"]) if n else dict(a=NEW, b=NEW)

    for conn, node in ("x", 1), ("y", 2):
        events[conn] = dict(event="listening", time=0.5, conn=conn, node=node)
    for n in 1, 2, 3:
        request(f"t{n}", "transfer", n, 10 * n, accounts=["a", "b"], amount=5, saw=accounts(n - 1))
        request(f"audit{n}", "audit", n + 0.2, 10 * n + 1, node=1, kind="read", saw=accounts(n), after=f"t{n}")
        for conn in "xy":
            message = dict(event="message", time=n + 0.1, conn=conn, id=f"t{n}", era="", versions=dict(a=n, b=n))
            events[f"{conn}{n}"] = message
    events["t2"] = dict(event="transfer", sent=1.9, time=2, node=0, kind="write", outcome="closed", id="t2")
    events["ping"] = dict(event="still_listening", sent=7, time=7.1, conn="x")
    request("lock1", "lock", 4, 40, token="p", grant=1, ttl=1.5)
    request("unlock1", "unlock", 4.1, 41, token="p", grant=1)
    request("lock2", "lock", 4.2, 42, token="q", grant=2, ttl=1.5)
    request("lock3", "lock", 6, 43, token="r", grant=3, ttl=1.5)
    return events


def saw(a: list[Any], b: list[Any]) -> Event:
    return dict(saw=dict(a=a, b=b))


REFUSED = dict(outcome="refused", error="READONLY")
DOCTORED: list[tuple[str, str, dict[str, Event | None]]] = [
    ("scripts_atomic", "a backup shows half of a transfer", {"audit2": saw([2, -10, "t2"], [1, 5, "t1"])}),
    ("scripts_atomic", "a refused script took effect", {"t2": REFUSED}),
    ("scripts_atomic", "a script ran twice", {"audit3": saw([4, -20, "t3"], [4, 20, "t3"])}),
    ("scripts_one_prefix", "a transfer overwrites another", {"t3": saw([1, -5, "t1"], [1, 5, "t1"])}),
    ("scripts_one_prefix", "an acknowledged script is lost", {"audit1": saw(NEW, NEW)}),
    ("scripts_one_prefix", "a script's writes show before its position", {"audit3": dict(position=29)}),
    ("script_lock", "the lock is granted while it is held", {"unlock1": None}),
    ("script_lock", "the lock is granted before its release", {"unlock1": dict(position=44)}),
    ("script_lock", "the lock expires early", {"lock3": dict(time=5.3)}),
    ("script_lock", "a grant is lost in a failover", {"lock3": dict(grant=2)}),
    ("messages_once", "a message comes twice", {"y2": dict(id="t1")}),
    ("messages_once", "a message is skipped", {"y1": None}),
    ("messages_once", "a connected subscriber gets no more", {"x3": None}),
    ("messages_in_order", "all get messages against the log's order", {"t1": dict(position=35)}),
    ("messages_in_order", "only one subscriber gets an unanswered message", {"y2": None}),
    ("messages_committed", "a refused message is delivered", {"t2": REFUSED}),
    ("messages_committed", "a message's record is undone", {"audit2": None, "t3": saw([1, -5, "t1"], [1, 5, "t1"])}),
    ("messages_readable", "a message comes before its position", {"audit1": dict(position=9)}),
    ("messages_readable", "a message comes before its writes", {"audit2": saw([1, -5, "t1"], [1, 5, "t1"])}),
]
