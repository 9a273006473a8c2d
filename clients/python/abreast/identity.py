"""Keeps a `Cluster` to the cluster that it first met. A dead member's address may go to another."""

import redis


class Identity:
    def __init__(self) -> None:
        self._first: dict[str, str] = {}
        self._identified: set[str] = set()

    def check(self, connection: redis.Connection) -> None:
        """Refuses a new connection to another cluster."""
        address = f"{connection.host}:{connection.port}"
        self._identified.discard(address)
        connection.send_command("INFO", "server")
        for line in connection.read_response(disable_decoding=True).splitlines():
            if line.startswith(b"cluster_id:"):
                self._require("id", line.partition(b":")[2].decode())
                self._identified.add(address)

    def check_name(self, address: str, name: str) -> None:
        """A server that tells no id, such as a Redis Sentinel, is known by a name, which an operator may change."""
        if address in self._identified:
            self._first["name"] = name
        self._require("name", name)

    def _require(self, what: str, value: str) -> None:
        first = self._first.setdefault(what, value)
        if value != first:
            raise redis.ConnectionError(f"its cluster has the {what} {value}, and not {first}")
