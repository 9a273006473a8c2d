"""The few commands of feed_clients.py, on a dictionary."""

from typing import Any

from .feed_clients import Command, kind_of

EARLY, LATE = 0.25, 2.0  # the seconds by which a key may go before its deadline, and be shown after it
NO_DEADLINE, NO_KEY = -1, -2


class Model:
    def __init__(self) -> None:
        self.data: dict[str, Any] = {}  # of a session, only its deadline; it stays until the feed lists its end
        self.changed: set[str] = set()

    def run(self, command: Command) -> Any:
        """Its reply."""
        if command == ["FLUSHALL"]:
            self.data.clear()
            return "OK"
        name, key, *args = command
        old = self.data.get(key)
        match name:
            case "GET":
                return old
            case "HGET":
                return (old or {}).get(args[0])
            case "HLEN" | "SCARD":
                return "WRONGTYPE" if isinstance(old, list) else len(old or ())
            case "SET" | "GETDEL":
                self.put(key, args[0] if args else None)
                return "OK" if len(args) == 1 else old
            case "INCR" | "INCRBY":
                self.put(key, str(int(old or 0) + (args[0] if args else 1)))
                return int(self.data[key])
            case "HSET" | "SADD":
                self.put(key, {**(old or {}), args[0]: args[-1]})
                return int(args[0] not in (old or {}))
            case "HDEL" | "SREM":
                self.put(key, {member: value for member, value in (old or {}).items() if member != args[0]} or None)
                return int(args[0] in (old or {}))
            case "RPUSH":
                self.put(key, [*(old or []), *args])
                return len(self.data[key])
            case "BLMOVE":
                if old:
                    self.put(key, old[1:] or None)
                    self.run(["RPUSH", args[0], old[0]])
                return old[0] if old else None
        raise ValueError(command)

    def put(self, key: str, value: Any) -> None:
        if value != self.data.get(key):
            self.changed.add(key)
        if value is None:
            self.data.pop(key, None)
        else:
            self.data[key] = value

    def run_session(self, command: Command, got: list[Any], sent: float, answered: float) -> bool:
        """Whether `got` can be the deadline before, the reply, and the deadline after. The model takes the last."""
        (name, key, *args), (before, reply, after) = command, got
        right, exists = self.shows(key, None if before == NO_KEY else before, sent, answered), before != NO_KEY
        if name == "SET" or exists:
            self.put(key, None if after == NO_KEY else after)
        if reply != {"SET": "OK", "PERSIST": int(before > 0)}.get(name, int(exists)):
            return False
        if name == "DEL" or (name != "SET" and not exists):
            return right and after == NO_KEY
        if name == "PERSIST" or args[-1] == "KEEPTTL":
            return right and after == (before if exists and name == "SET" else NO_DEADLINE)
        seconds = args[-1] / 1000
        return right and bool(sent + 0.95 * seconds - 0.1 <= after / 1000 <= answered + 1.05 * seconds + 0.1)

    def shows(self, key: str, got: Any, sent: float, answered: float) -> bool:
        """Whether a read of the whole key, between those times, may give that."""
        value, kind = self.data.get(key), kind_of(key)
        if kind == "session" and value is not None and value > 0:
            return bool(value / 1000 <= answered + EARLY if got is None else got == value > (sent - LATE) * 1000)
        if isinstance(value, dict):
            value = sorted(map(list, value.items())) if kind == "album" else sorted(value)
        return bool(got == value)
