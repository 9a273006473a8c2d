"""The names and numbers that `ONCE` needs, so that a write can be sent again safely."""

import os
import secrets
from dataclasses import dataclass

# A node remembers a write for ten minutes. This leaves one of them for the last attempt.
SAFE_SECONDS = 540.0


@dataclass
class Ticket:
    """Identifies one write. Its client makes no other until this one's outcome is known."""

    client: str
    number: int
    process: int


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
