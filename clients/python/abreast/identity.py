"""Keeps a `Cluster` to the cluster that it first met. A dead member's address may go to another."""

import redis


class Identity:
    def __init__(self) -> None:
        self._first: dict[str, str] = {}

    def check(self, connection: redis.Connection) -> None:
        """Refuses a new connection to another cluster. A node of 0.3.0 can tell only its name."""
        connection.send_command("INFO", "server")
        for line in connection.read_response(disable_decoding=True).splitlines():
            if line.startswith(b"cluster_id:"):
                self.require("id", line.partition(b":")[2].decode())

    def require(self, what: str, value: str) -> None:
        first = self._first.setdefault(what, value)
        if value != first:
            raise redis.ConnectionError(f"its cluster has the {what} {value}, and not {first}")
