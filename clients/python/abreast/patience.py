"""For how long a request is tried."""

import time

from .once import SAFE_SECONDS


class Patience:
    """Counts from the request's start, or from when a node was last known to be holding it."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self.renew()

    def renew(self) -> None:
        self._deadline = time.monotonic() + self._timeout
        # By the wall clock, which goes on while a machine is suspended.
        self._safe_until = time.time() + SAFE_SECONDS

    def has_ended(self) -> bool:
        return time.monotonic() >= self._deadline

    def may_repeat(self) -> bool:
        """Whether the nodes still remember an attempt that has run."""
        return time.time() < self._safe_until
