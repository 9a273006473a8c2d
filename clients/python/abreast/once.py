"""The names and numbers that `ONCE` needs, so that a write can be sent again safely."""

import os
import secrets
from dataclasses import dataclass

from redis.exceptions import DataError

# A node remembers a write for ten minutes. This leaves one of them for the last attempt.
SAFE_SECONDS = 540.0


@dataclass
class Ticket:
    """Identifies one write. Its client makes no other until this one's outcome is known."""

    client: str
    number: int
    process: int
    # Who last sent it, if a cluster's connections may differ in that.
    user: bytes | None = None

    def send_as(self, user: bytes, is_in_doubt: bool) -> None:
        """Each user has its own names, so a node would take another's repeat for a new write."""
        if is_in_doubt and self.user not in (None, user):
            raise DataError("the user has changed, so the write cannot be sent again safely")
        self.user = user


class Tickets:
    """The next ticket of each client that has no write under way. Threads may share it."""

    def __init__(self) -> None:
        self._free: list[Ticket] = []

    def take(self) -> Ticket:
        while True:
            try:
                ticket = self._free.pop()
            except IndexError:
                return Ticket(secrets.token_hex(16), 1, os.getpid())
            # After a fork, the parent goes on using these.
            if ticket.process == os.getpid():
                return ticket

    def finish(self, ticket: Ticket) -> None:
        """Lets another write use the client, since this ticket will not be sent again."""
        self._free.append(Ticket(ticket.client, ticket.number + 1, ticket.process))
