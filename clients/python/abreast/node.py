"""One node. This uses redis-py's connections directly: its `Redis` sends a command again when the
connection breaks, and so can apply a write twice."""

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .errors import Declined, UncertainWrite, is_refusal

BROKEN = (redis.ConnectionError, redis.TimeoutError)


class Node:
    def __init__(self, host: str, port: int, options: dict):
        self.address = f"{host}:{port}"
        self.redis = redis.Redis(host, port, retry=Retry(NoBackoff(), 0), **options)

    def ask(self, requests: list[tuple], writes: bool = False):
        """Sends the requests once, and returns the last one's reply or raises the first error.

        The reply is left as bytes for `parse`, since decoding can fail after a block has run.
        """
        pool = self.redis.connection_pool
        try:
            connection = pool.get_connection()
        except redis.AuthenticationError:
            raise
        except BROKEN as error:
            raise Declined(f"{self.address}: {error}") from error
        try:
            return _exchange(connection, requests)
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

    def parse(self, name: str, reply, options: dict):
        """Turns a reply into what redis-py's method for that command returns."""
        reply = _decoded(reply, self.redis.get_encoder())
        callback = self.redis.response_callbacks.get(name)
        options = {key: value for key, value in options.items() if key != "keys"}
        return callback(reply, **options) if callback else reply


def _decoded(reply, encoder):
    if isinstance(reply, dict):
        return {_decoded(key, encoder): _decoded(value, encoder) for key, value in reply.items()}
    if isinstance(reply, (list, set)):
        return type(reply)(_decoded(item, encoder) for item in reply)
    return encoder.decode(reply)


def _exchange(connection, requests: list[tuple]):
    reply, errors = None, []
    try:
        connection.send_packed_command(connection.pack_commands(requests))
        for _ in requests:
            try:
                reply = connection.read_response(disable_decoding=True)
            except redis.ResponseError as error:
                errors.append(error)
    except BaseException:
        # Replies that are still to come would be taken for those of the next request.
        connection.disconnect()
        raise
    if errors:
        raise errors[0]
    return reply
