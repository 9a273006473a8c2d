"""Recorded clients that run Lua scripts, and publish and subscribe.

They move money between accounts that all start at 0. An account is a hash of its version, its balance and the id of its
last transfer, and a transfer returns the two that it replaced. No key is common to all transfers, so nothing but the
store's own conflict detection keeps them apart. Every transfer also publishes a message.
"""

import contextlib
import hashlib
import threading
import time
from typing import Any

from .clients import Clients, hang_up
from .testbed import SLOTS, wait_for
from .wire import Connection, Error, plain

ACCOUNTS = [f"account:{n}" for n in range(8)]
CHANNELS = ["news.a", "news.b"]
LOCK_MS = 1500

# The accounts are named in ARGV, so the caller may declare both, one or neither. The loop makes some runs slow.
TRANSFER = """
local id, amount, channel = ARGV[1], tonumber(ARGV[4]), ARGV[6]
local era, old = redis.call('get', 'era') or '', {}
local message = id .. ' ' .. era
for i = 1, 2 do
    local key = ARGV[i + 1]
    old[i] = redis.call('hmget', key, 'version', 'balance', 'by')
    for _ = 1, tonumber(ARGV[5]) do end
    local version = (old[i][1] or 0) + 1
    redis.call('hset', key, 'version', version, 'balance', (old[i][2] or 0) + (2 * i - 3) * amount, 'by', id)
    message = message .. ' ' .. key .. ' ' .. version
end
redis.call('publish', channel, message)
return {era, old[1], old[2]}
"""
AUDIT = """
local found = {redis.call('get', 'era') or ''}
for i = 2, #ARGV do
    found[i] = redis.call('hmget', ARGV[i], 'version', 'balance', 'by')
    for _ = 1, tonumber(ARGV[1]) do end
end
return found
"""
# Both reply with the era, and with the grant's number or 0. The counter of grants is never declared.
LOCK = """
local era = redis.call('get', 'era') or ''
if redis.call('exists', 'lock') == 1 then return {era, 0} end
for _ = 1, tonumber(ARGV[3]) do end
redis.call('set', 'lock', ARGV[1], 'px', ARGV[2])
return {era, redis.call('incr', 'lock:grants')}
"""
UNLOCK = """
local era = redis.call('get', 'era') or ''
if redis.call('get', 'lock') ~= ARGV[1] then return {era, 0} end
redis.call('del', 'lock')
return {era, tonumber(redis.call('get', 'lock:grants'))}
"""
SCRIPTS = {"transfer": TRANSFER, "audit": AUDIT, "lock": LOCK, "unlock": UNLOCK}
LIBRARY = "#!lua name=bank\n" + "\n".join(
    f"redis.register_function{{function_name='{name}', flags={{{flags}}}, callback=function(KEYS, ARGV) {body} end}}"
    for name, body in SCRIPTS.items()
    for flags in ["'no-writes'" if name == "audit" else ""]
)

Words = list[Any]
Fields = dict[str, Any]


def text(reply: Any) -> str:
    value: bytes = plain(reply) or b""
    return value.decode()


def account_state(reply: list[Any]) -> list[Any]:
    """[version, balance, the last transfer's id]"""
    return [int(text(reply[0]) or 0), int(text(reply[1]) or 0), text(reply[2])]


class ScriptClients(Clients):
    def load_scripts(self) -> bool:
        """They are loaded only once, so a later NOSCRIPT means that a node has lost them."""
        node = self.access.named_primary(self.random.randrange(SLOTS - 1))
        commands = [["SCRIPT", "LOAD", body] for body in SCRIPTS.values()] + [["FUNCTION", "LOAD", "REPLACE", LIBRARY]]
        return node is not None and all(isinstance(self.access.ask(node, *words), bytes) for words in commands)

    def script_call(self, name: str, keys: list[str], args: Words) -> Words:
        """Runs the script by its text, by its digest or as a function, and declares any share of its keys."""
        declared = self.random.sample(keys, self.random.choice([0, len(keys) // 2, len(keys)]))
        body, suffix = SCRIPTS[name], self.random.choice(["", "_RO"]) if name == "audit" else ""
        # The comment gives EVAL another digest, so that a node's own cache cannot stand in for the loaded script.
        ways = [("EVAL", body + "-- sent"), ("EVALSHA", hashlib.sha1(body.encode()).hexdigest()), ("FCALL", name)]
        command, script = self.random.choice(ways)
        return [command + suffix, script, len(declared), *declared, *args]

    def spins(self) -> int:
        return self.random.choices([0, 20_000, 1_000_000], [80, 19, 1])[0]

    def call(self, connection: Connection, commands: list[Words], **fields: Any) -> tuple[Fields, Any]:
        """Sends the commands as one record. Returns what to record, and the list of their replies or None."""
        block = len(commands) > 1 or self.random.random() < 0.2
        request = [["MULTI"], *commands, ["AT", 0, 0, "EXEC"]] if block else [["AT", 0, 0, *commands[0]]]
        [(sent, reply)] = self.exchange(connection, [request])
        op = self.outcome(connection, sent, reply, time=time.time(), way=commands[0][0], block=block, **fields)
        if op["outcome"] != "ok":
            return op, None
        replies = reply[1] if block else [reply[1]]
        if error := next((r for r in replies if isinstance(r, Error)), None):
            del op["position"]
            return dict(op, outcome="refused", error=f"inside a block: {error[:160]}"), None
        return op, replies

    def transfer(self, connection: Connection, pause: float) -> bool:
        time.sleep(self.random.expovariate(1 / pause))
        op_id, pair, amount = self.new_id(), self.random.sample(ACCOUNTS, 2), self.random.randint(1, 99)
        channel = self.random.choice(CHANNELS)
        commands = [self.script_call("transfer", pair, [op_id, *pair, amount, self.spins(), channel])]
        if self.random.random() < 0.25:  # the same without a script, since scripts must be kept apart from blocks too
            commands = [["GET", "era"], *(["HMGET", key, "version", "balance", "by"] for key in pair)]
            for key, change in zip(pair, (-amount, amount), strict=True):
                commands += [["HINCRBY", key, "version", 1], ["HINCRBY", key, "balance", change]]
                commands += [["HSET", key, "by", op_id]]
            commands += [["PUBLISH", channel, op_id]]
        op, replies = self.call(connection, commands, id=op_id, kind="write", accounts=pair, amount=amount)
        if replies:
            era, *old = replies[:3] if len(commands) > 1 else replies[0]
            op.update(era=text(era), saw=dict(zip(pair, map(account_state, old), strict=True)))
        self.note("transfer", **op)
        return bool(replies)

    def audit(self, connection: Connection, after: str | None = None) -> bool:
        """Reads every account. `after` is the message that has just come from this node, if any."""
        time.sleep(0 if after else self.random.expovariate(1 / 0.06))
        command = self.script_call("audit", ACCOUNTS, [self.spins() // 4, *ACCOUNTS])
        op, replies = self.call(connection, [command], kind="read", after=after)
        if replies:
            era, *found = replies[0]
            op.update(era=text(era), saw=dict(zip(ACCOUNTS, map(account_state, found), strict=True)))
        self.note("audit", **op)
        return bool(replies)

    def lock_step(self, connection: Connection, name: str, token: str) -> int | None:
        command = self.script_call(name, ["lock"], [token, LOCK_MS, self.spins()])
        op, replies = self.call(connection, [command], kind="write", token=token, ttl=LOCK_MS / 1000)
        if replies:  # one that changes nothing reports the position that it read
            op.update(era=text(replies[0][0]), grant=replies[0][1], kind="write" if replies[0][1] else "read")
        self.note(name, **op)
        grant: int | None = op.get("grant")
        return grant

    def take_lock(self, connection: Connection) -> bool:
        """Now and then the holder leaves the lock to expire."""
        time.sleep(self.random.expovariate(1 / 0.04))
        token = self.new_id()
        grant = self.lock_step(connection, "lock", token)
        if grant and self.random.random() < 0.98:
            time.sleep(self.random.expovariate(1 / 0.02))
            grant = self.lock_step(connection, "unlock", token)
        return grant is not None

    def publish(self, connection: Connection) -> bool:
        """A record that has nothing but a message."""
        time.sleep(self.random.expovariate(1 / 0.05))
        op_id, padding = self.new_id(), " " * self.random.choices([0, 20_000, 500_000], [90, 9, 1])[0]
        command = ["PUBLISH", self.random.choice(CHANNELS), op_id + padding]
        op, replies = self.call(connection, [command], id=op_id, kind="write")
        self.note("publish", **op)
        return bool(replies)

    def start_listening(self, connection: Any) -> bool:
        command = self.random.choice([["SUBSCRIBE", *CHANNELS], ["PSUBSCRIBE", "news.*"]])
        connection.send([command])
        if any(isinstance(connection.read(), Error) for _ in command[1:]):
            return False
        self.note("listening", **connection.about)
        connection.sock.settimeout(None)
        threading.Thread(target=lambda: self.stop.wait() and hang_up(connection), daemon=True).start()
        return True

    def next_message(self, connection: Any) -> str | None:
        """Records a message and returns its id, or None for the answer to a PING."""
        reply = connection.read()
        if reply == "PONG" or reply[0] == b"pong":
            return None
        op_id, *rest = text(reply[-1]).rstrip(" ").split(" ")
        wrote = dict(era=rest[0], versions={rest[1]: int(rest[2]), rest[3]: int(rest[4])}) if rest else {}
        self.note("message", **connection.about, id=op_id, **wrote)
        return op_id

    def listen_and_read(self, connection: Any) -> None:
        """Sends nothing more on its connection. After some messages it reads from the same node at once."""
        connection.sound, reader = False, None
        if not self.start_listening(connection):
            return
        with contextlib.ExitStack() as readers:
            while True:
                op_id = self.next_message(connection)
                if self.random.random() < 0.1:
                    with contextlib.suppress(OSError):
                        reader = reader or self.connect(connection.about["node"], "reader", timeout=2)
                        readers.callback(reader.close)
                        if not self.audit(reader, op_id):
                            readers.close()
                            reader = None

    def listen_and_ping(self, connection: Any) -> None:
        """Each answered PING shows that it was still connected, so that a subscriber which gets nothing is noticed."""
        connection.sound = False
        if not self.start_listening(connection):
            return
        while not self.stop.wait(0.2):
            sent = time.time()
            connection.send([["PING"]])
            while self.next_message(connection):
                pass
            self.note("still_listening", **connection.about, sent=sent)

    def run_scripts(self) -> None:
        if not wait_for(self.load_scripts, 60):
            self.note("broken", promise="scripts", text="the scripts could not be loaded in 60 s")
            return
        time.sleep(2)  # until every node that serves has them
        slots = range(SLOTS - 1)
        loops: list[tuple[Any, ...]] = [(self.transfer, None, "writer", 0.03)] * 4
        loops += [(self.transfer, slot, "writer", 0.1) for slot in slots]  # these stay, as with a fenced primary
        loops += [(self.take_lock, None, "writer")] * 3 + [(self.publish, None, "writer")]
        self.run(loops + [(self.audit, slot, "reader") for slot in slots])

    def run_subscribers(self) -> None:
        steps = self.listen_and_read, self.listen_and_ping
        self.run([(step, slot, "reader") for slot in range(SLOTS - 1) for step in steps])


def script_process(name: str, folder: str, access: Any, settings: Fields, stop: Any, method: str) -> None:
    getattr(ScriptClients(name, folder, access, settings, stop), method)()
