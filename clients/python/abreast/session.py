"""Commands, and the position that ties them together."""

from typing import TYPE_CHECKING, Any, NamedTuple

from redis.client import EMPTY_RESPONSE
from redis.commands import CoreCommands
from redis.exceptions import DataError, ExecAbortError, RedisError, ResponseError
from redis.utils import str_if_bytes as text

from .errors import Declined, UncertainWrite
from .node import Node
from .once import Ticket

if TYPE_CHECKING:
    from .cluster import Cluster

BUFFERS = (bytes, bytearray, memoryview)
# A node does not queue these, so the reply would not say whether the block has run.
RUN_AT_ONCE = (b"AT", b"DISCARD", b"EXEC", b"MULTI", b"ONCE", b"QUIT", b"RESET", b"WATCH")


class Result(NamedTuple):
    """What redis-py would have returned, and the position that it was read from or written at."""

    value: Any
    position: int

    def __bool__(self):
        raise TypeError("a Result is neither true nor false: use its value")


class Session:
    """One user's view of the store, which never goes back in time. Not for sharing among threads.

    It has redis-py's methods for the data commands, each of which returns a `Result`. `position`
    is the newest that it has seen. Carry that, say in a cookie, to `Cluster.session`.
    """

    def __init__(self, cluster: "Cluster", position: int):
        self.cluster = cluster
        self.position = int(position)

    def block(self) -> "Block":
        """Starts gathering commands that will be one record, or will read one prefix."""
        return Block(self)

    def execute_command(self, *args, **options) -> Result:
        """Runs a command by its name."""
        values, position = self.block().execute_command(*args, **options).execute()
        return Result(values[0], position)

    def __getattr__(self, name: str):
        method = getattr(CoreCommands, name)
        if name.endswith("_iter"):
            raise AttributeError(f"{name} has no one position: loop over {name[:-5]} instead")

        def command(*args, **kwargs) -> Result:
            values, position = method(self.block(), *args, **kwargs).execute()
            return Result(values[0], position)

        return command


class Block(CoreCommands):
    """A `MULTI`…`EXEC` block. Call redis-py's methods on it, and then `execute`."""

    def __init__(self, session: Session):
        self._session = session
        self._commands: list[tuple[tuple, dict]] = []
        # Those of the last `execute`, until they are known to have run.
        self._pending: list[tuple[tuple, dict]] = []
        self._ticket: Ticket | None = None

    def execute_command(self, *args, **options) -> "Block":
        # redis-py encodes the first argument, and splits it into words.
        first = args[0].encode() if isinstance(args[0], str) else args[0]
        words = bytes(first).upper().split() if isinstance(first, BUFFERS) else []
        if not words or words[0] in RUN_AT_ONCE:
            raise DataError(f"{args[0]!r} cannot be part of a block")
        # The name is looked up, before the block runs and after, which a buffer cannot be.
        name = bytes(args[0]) if isinstance(args[0], BUFFERS) else args[0]
        self._commands.append(((name, *args[1:]), options))
        return self

    # `on_primary` is off by default, so that the backups take the reads. Turn it on for a read that
    # must not miss others' writes of the last 2 s. It costs a `ROLE`, and load on the primary;
    # neither was measured. See journal/bugs/017-python-on-primary.md.
    def execute(self, *, on_primary: bool = False) -> Result:
        """Runs the commands, and returns the list of their values.

        A block that only reads goes to a backup, unless it is `on_primary`, where it sees every
        write that anyone has had acknowledged. As in Redis, a command that fails, say for a wrong
        type, does not stop the others. The first such error is raised afterwards. If several
        commands are refused as a whole, so that none has run, the error is `ExecAbortError`.

        After any other error, such as `Unavailable`, calling this again sends the same commands,
        once, whether or not they have been added again. For different ones, start a new block.
        Within ten minutes of an uncertain write, that does not run them a second time.
        """
        commands = self._commands or self._pending
        in_doubt = self._ticket is not None and self._ticket.in_doubt
        if (commands if in_doubt else commands[: len(self._pending)]) != self._pending:
            raise RuntimeError("this block's last commands may not have run: start a new block")
        self._pending, self._commands = commands, []
        session, cluster = self._session, self._session.cluster
        writes = not all(cluster.only_reads(args[0]) for args, _ in commands)
        at = ("AT", session.position, int(cluster.catch_up * 1000))
        # A node that is no longer the primary refuses a write by itself, but would serve a read.
        needs_proof = on_primary and not any(cluster.writes(args[0]) for args, _ in commands)
        proof = [("ROLE",)] if needs_proof else []
        # redis-py answers some by itself, such as an `MGET` of no keys.
        sent = [args for args, options in commands if EMPTY_RESPONSE not in options]
        if writes and cluster.tickets and not self._ticket:
            self._ticket = cluster.tickets.take()
        ticket = self._ticket
        once = ("ONCE", ticket.client, ticket.number) if ticket else ()
        requests = [("MULTI",), *sent, *proof, (*at, *once, "EXEC")]

        def attempt(node: Node) -> tuple[Node, int, list]:
            try:
                position, replies = node.ask(requests, writes)
            except ResponseError as error:
                if len(commands) == 1:
                    raise
                raise ExecAbortError(f"none of the block has run: {error}") from error
            if proof and text(replies.pop()[0]) != "master":
                raise Declined(f"{node.address}: it is not the primary")
            return node, position, replies

        try:
            node, position, replies = cluster.run(attempt, on_primary or writes, ticket)
        except RedisError as error:
            # A refusal speaks only of the last attempt.
            if ticket and ticket.in_doubt:
                raise UncertainWrite(f"an attempt went unanswered, and then: {error}") from error
            raise
        self._pending, self._ticket = [], None
        if ticket:
            cluster.tickets.finish(ticket)
        session.position = max(session.position, position)
        for reply in replies:
            if isinstance(reply, Exception):
                raise reply
        answers = iter(replies)
        values = [
            options[EMPTY_RESPONSE]
            if EMPTY_RESPONSE in options
            else node.parse(args[0], next(answers), options)
            for args, options in commands
        ]
        return Result(values, position)
