"""One node. This uses redis-py's connections directly: its `Redis` sends a command again when the
connection breaks, and so can apply a write twice."""

import time
from collections.abc import Callable
from functools import partial

import redis
from redis.backoff import NoBackoff
from redis.client import NEVER_DECODE
from redis.credentials import StreamingCredentialProvider
from redis.retry import Retry

from . import commands
from .errors import Declined, UncertainWrite, is_refusal
from .identity import Identity

BROKEN = (redis.ConnectionError, redis.TimeoutError)
# In seconds: how often a node that holds a blocking command must show that it is alive.
PROBE = 1.0


def may_change_user(options: dict) -> bool:
    """Whether connections that are made with these options may sign in as different users."""
    return bool(options.get("credential_provider") or options.get("redis_connect_func"))


class Node:
    def __init__(self, host: str, port: int, options: dict, identity: Identity | None = None):
        self.address = f"{host}:{port}"
        # With such a provider, redis-py signs open connections in anew.
        self._streams_users = isinstance(options.get("credential_provider"), StreamingCredentialProvider)
        greet = partial(_greet, options.get("redis_connect_func"), identity, may_change_user(options))
        options = {**options, "redis_connect_func": greet}
        self.redis = redis.Redis(host, port, retry=Retry(NoBackoff(), 0), **options)
        # The threads that wait may have all the connections that are allowed.
        options = {**options, "max_connections": 2**31}
        self.prober = redis.Redis(host, port, retry=Retry(NoBackoff(), 0), **options)

    def ask(
        self,
        requests: list[tuple],
        writes: bool = False,
        hold: tuple[float, Callable[[], None]] | None = None,
        check_user: Callable[[bytes], None] | None = None,
    ):
        """Sends the requests once, and returns the last one's reply or raises the first error.

        The reply is left as bytes for `parse`, since decoding can fail after a block has run.
        `hold` has the seconds for which the node may hold it back, and what to call at each sign of life.
        `check_user` is first shown the connection's user, which is known only if that `may_change_user`.
        """
        pool = self.redis.connection_pool
        try:
            connection = pool.get_connection()
        except redis.AuthenticationError:
            raise
        except BROKEN as error:
            raise Declined(f"{self.address}: {error}") from error
        wait = partial(self._wait, connection, *hold) if hold else lambda: None
        # The next session expects the connection in the database that it started in.
        selects = any(commands.name(request) == b"SELECT" for request in requests)
        try:
            if check_user:
                check_user(self._user_of(connection))
            return _exchange(connection, requests, wait, [("SELECT", connection.db or 0)] * selects)
        except (*BROKEN, redis.ResponseError) as error:
            what = f"{self.address}: {error}"
            unanswered = isinstance(error, BROKEN) or str(error).startswith("UNCERTAIN")
            if is_refusal(error) or (unanswered and not writes):
                raise Declined(what) from error
            if unanswered:
                raise UncertainWrite(what) from error
            raise
        finally:
            pool.release(connection)

    def _user_of(self, connection) -> bytes:
        if not self._streams_users:
            return connection.abreast_user
        try:
            return _ask_for_user(connection)
        except redis.RedisError as error:
            connection.disconnect()
            raise Declined(f"{self.address}: {error}") from error

    def _wait(self, connection, seconds: float, on_life: Callable[[], None]) -> None:
        """Returns once a reply has come or is due, and raises if the node goes silent before that."""
        due = time.monotonic() + seconds
        while time.monotonic() < due and not connection.can_read(timeout=PROBE):
            try:
                self.prober.ping()
            except redis.TimeoutError:
                raise
            except redis.RedisError:
                # It may only be turning new callers away. If it is gone, `connection` shows that.
                continue
            on_life()

    def parse(self, name: str, reply, options: dict):
        """Turns a reply into what redis-py's method for that command returns."""
        if NEVER_DECODE not in options:
            reply = _decoded(reply, self.redis.get_encoder())
        callback = self.redis.response_callbacks.get(name)
        options = {key: it for key, it in options.items() if key not in ("keys", NEVER_DECODE)}
        return callback(reply, **options) if callback else reply


def _greet(
    log_in: Callable[[redis.Connection], None] | None,
    identity: Identity | None,
    notes_user: bool,
    connection: redis.Connection,
) -> None:
    # The parser outlives a socket, and logging in needs its own classes of errors.
    if vars(connection._parser).pop("parse_error", None):
        connection._parser.on_connect(connection)
    (log_in or type(connection).on_connect)(connection)
    if identity:
        identity.check(connection)
    if notes_user:
        connection.abreast_user = _ask_for_user(connection)
    # redis-py has no option for this. Its reader takes the function when it connects.
    parser = connection._parser
    parser.parse_error = partial(_as_reply, type(parser).parse_error)
    parser.on_connect(connection)


def _ask_for_user(connection: redis.Connection) -> bytes:
    connection.send_command("ACL", "WHOAMI")
    return connection.read_response(disable_decoding=True)


def _as_reply(parse: Callable[[str], Exception], text: str) -> redis.ResponseError:
    """redis-py raises errors such as `LOADING` even from within an array, where they are a
    script's own. So each is a plain error, whose cause is raised only if it is the whole reply."""
    error = parse(text)
    if isinstance(error, redis.ResponseError):
        return error
    reply = redis.ResponseError(text)
    reply.__cause__ = error
    return reply


def _decoded(reply, encoder):
    if isinstance(reply, dict):
        return {_decoded(key, encoder): _decoded(value, encoder) for key, value in reply.items()}
    if isinstance(reply, (list, set)):
        return type(reply)(_decoded(item, encoder) for item in reply)
    return encoder.decode(reply)


def _exchange(connection, requests: list[tuple], wait: Callable[[], None], undo: list[tuple]):
    """Calls `wait` before it reads the last request's reply. The requests of `undo` come after that."""
    reply, errors = None, []
    try:
        connection.send_packed_command(connection.pack_commands(requests + undo))
        for left in reversed(range(len(requests))):
            if not left:
                wait()
            try:
                reply = connection.read_response(disable_decoding=True)
            except redis.ResponseError as error:
                if error.__cause__:
                    raise error.__cause__ from None
                errors.append(error)
        for _ in undo:
            try:
                connection.read_response()
            except redis.RedisError:
                connection.disconnect()
    except BaseException:
        # Replies that are still to come would be taken for those of the next request.
        connection.disconnect()
        raise
    if errors:
        raise errors[0]
    return reply
