"""The change feed: every committed record once, in order, from whichever node can serve it."""

from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

import redis

from .errors import Declined, Trimmed, Unavailable
from .node import Node

if TYPE_CHECKING:
    from .cluster import Cluster

# How long a node holds a request while it has nothing new. It must be less than `socket_timeout`.
BLOCK_MS = 500


class Change(NamedTuple):
    """One record, and the keys that it wrote, deleted or expired.

    `keys` is None if the database was flushed or swapped, or a loss was accepted. Any key may then have changed.
    A name that cannot be decoded stays `bytes`.
    """

    position: int
    keys: list[Any] | None


def _name(key: bytes, decode: Callable[[bytes], str | bytes]) -> str | bytes:
    try:
        return decode(key)
    except UnicodeDecodeError:
        return key


class Changes:
    """An endless iterator over the records after the position `after`, or else after the present.

    It stays with one node until that fails. `match` is a pattern for the keys, as in `SCAN`, and
    `count` is the most records to fetch at a time. After `Unavailable`, it can be used again.
    """

    def __init__(
        self,
        cluster: "Cluster",
        after: int | None = None,
        *,
        match: str | bytes | None = None,
        count: int = 10_000,
    ) -> None:
        self._cluster = cluster
        self._options = ("COUNT", count, *(() if match is None else ("MATCH", match)))
        self._node: Node | None = None
        self._fetched: deque[Change] = deque()
        if after is None:
            after = cluster.run(lambda node: node.ask([("CHANGES", "$")])[0], on_primary=False)
        self._fetched_to = int(after)

    @property
    def position(self) -> int:
        """Every change up to here has been given out. Save it, and resume with it as `after`."""
        return self._fetched[0].position - 1 if self._fetched else self._fetched_to

    def __iter__(self) -> "Changes":
        return self

    def __next__(self) -> Change:
        while not self._fetched:
            self._fetch()
        return self._fetched.popleft()

    def poll(self) -> list[Change]:
        """The next changes, or none if there are none within half a second."""
        if not self._fetched:
            self._fetch()
        changes = list(self._fetched)
        self._fetched.clear()
        return changes

    def _fetch(self) -> None:
        # What each node has said whose log is too short. Another may have more, even one that is restarting.
        trimmed: dict[Node | None, str] = {}

        def attempt(node: Node) -> None:
            request = ("CHANGES", self._fetched_to, "BLOCK", BLOCK_MS, *self._options)
            try:
                last, records = node.ask([request])
            except redis.ResponseError as error:
                if not str(error).startswith("TRIMMED"):
                    raise
                trimmed[node], members = f"{node.address}: {error}", self._cluster.members
                is_final = bool(members) and all(member in trimmed for member in members)
                raise (Trimmed if is_final else Declined)(trimmed[node]) from error
            decode = node.redis.get_encoder().decode
            self._fetched.extend(
                Change(position, keys and [_name(key, decode) for key in keys]) for position, keys in records
            )
            self._fetched_to, self._node = last, node

        if self._node is not None:
            try:
                attempt(self._node)
            except (Declined, redis.AuthenticationError):
                self._node = None
        if self._node is None:
            try:
                self._cluster.run(attempt, on_primary=False)
            except Unavailable as error:
                # The cluster works without the members that have not answered, so they may never be back.
                if self._cluster.primary in trimmed:
                    raise Trimmed(trimmed[self._cluster.primary]) from error
                raise
