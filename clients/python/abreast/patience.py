"""For how long a request is tried."""

import time

from .once import SAFE_SECONDS


class Patience:
    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        # By the wall clock, which goes on while a machine is suspended.
        self._safe_until = time.time() + SAFE_SECONDS
        self.renew()
        self._first_deadline = time.monotonic() + timeout

    def renew(self) -> None:
        """A node is holding the request, so the timeout starts again."""
        self._deadline = time.monotonic() + self._timeout

    def limit(self, wait: float) -> None:
        """A node has held the request only to refuse it, so renewals count for no more than its `wait`."""
        self._deadline = min(self._deadline, self._first_deadline + wait)

    def has_ended(self) -> bool:
        return time.monotonic() >= self._deadline

    def may_repeat(self) -> bool:
        """Whether the nodes still remember an attempt that has run."""
        return time.time() < self._safe_until
