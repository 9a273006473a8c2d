"""What went wrong, sorted by whether anything was written."""

import redis.exceptions


class Unavailable(redis.RedisError):
    """No node would take the request in time. Nothing was written."""


class UncertainWrite(redis.RedisError):
    """The write may have taken effect, or may yet: whole, or not at all.

    It is not a `redis.ConnectionError`, so that code which retries those does not repeat it.
    """


class Trimmed(redis.RedisError):
    """The log no longer reaches back to a consumer's position. It has to scan the keys again."""


class Declined(Exception):
    """One node did not run the request, so it is safe to ask again. Callers never see this."""


def is_refusal(error: Exception) -> bool:
    """Whether this is one of the errors by which a node says that it did nothing."""
    refusals = (
        redis.exceptions.ReadOnlyError,
        redis.exceptions.MasterDownError,
        redis.exceptions.BusyLoadingError,
        redis.exceptions.TryAgainError,
    )
    return isinstance(error, refusals) or str(error).startswith(
        ("NOREPLICAS", "UNBLOCKED force unblock")
    )
