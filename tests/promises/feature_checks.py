#!/usr/bin/env python3
"""Staged checks of scripts, subscribers, waiters, caches, imports and repairs. They run as those of spot_checks.py do.

usage: feature_checks.py ABREAST [NAME…]   (exit 1: a promise is broken; 2: a scene could not be set)
It needs what promise_check.py needs, and etcdctl.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import spot_checks
from promise_checker.testbed import ETCD_IP, ip, shell, wait_for
from promise_checker.wire import Connection, Error
from spot_checks import expect, refused

Bed = Any  # spot_checks.Bed, which has no annotations
Scene = Callable[[Bed], None]
SPIN = "redis.call('set', 'trace', 1) while true do pcall(function() while true do end end) end"
RECOVERED = "has lost its record of the newest writes"
LIBRARY = (
    "#!lua name=lib\nredis.register_function{function_name='f', flags={'no-writes'}, callback=function() return 7 end}"
)

spot_checks.SCENES.clear()


def scene(**settings: Any) -> Callable[[Scene], None]:
    register: Callable[[Scene], None] = spot_checks.scene(**settings)
    return register


def everywhere(bed: Bed, *command: Any) -> list[Any]:
    """Every member's reply, once it shows all that the primary has acknowledged."""
    position = bed.client()("AT", 0, 0, "SET", "mark", 1)[0]
    replies = [bed.client(slot)("AT", position, 10_000, *command) for slot in bed.members]
    return [reply[1] if isinstance(reply, list) else reply for reply in replies]


def subscriber(bed: Bed, slot: int) -> Any:
    connection = bed.client(slot, "reader")
    assert connection("SUBSCRIBE", "news")[0] == b"subscribe"
    return connection


def numbers_heard(connection: Any, count: int) -> list[int]:
    """The numbers that begin its next messages, up to `count` or until it is closed."""
    heard: list[int] = []
    with contextlib.suppress(ConnectionError):
        while len(heard) < count:
            heard.append(int(connection.read()[2][:8]))
    return heard


@scene(env={"ABREAST_MAX_CPU_MS": "2000"})
def script_limits(bed: Bed) -> None:
    client = bed.client()
    reply = client("EVAL", "redis.call('set', 'kept', 1) error('oops')", 0)
    found = everywhere(bed, "GET", "kept")
    expect("P146", refused(reply) and found == [b"1"] * 4, f"a write before an error stays: {found}")
    hoard = "redis.call('set', 'trace', 1) local t = {} for i = 1, 1e9 do t[i] = string.rep('x', 2^25) .. i end"
    flood = "redis.call('set', 'trace', 1) for i = 1, 70 do redis.call('set', 'big' .. i, ARGV[1]) end"
    for limit, script, error in ("CPU", SPIN, "ERR too much work"), ("memory", hoard, "ERR too"), ("size", flood, ""):
        reply = client("EVAL", script, 0, os.urandom(1 << 20))
        found = everywhere(bed, "EXISTS", "trace", "big1")
        expect("P146", refused(reply, error) and found == [0] * 4, f"past the limit of {limit}: {found}, {reply!r}")
    other = bed.client()
    client.send([["EVAL", SPIN, 1, "trace"]])
    time.sleep(0.3)
    replies = other.pipeline([["GET", "trace"], ["SET", "unrelated", 1]])
    killed = wait_for(lambda: other("SCRIPT", "KILL") == "OK", 5)
    expect("P147", replies == [None, "OK"] and killed, f"while a slow script runs, others get {replies}")
    reply, found = client.read(), everywhere(bed, "EXISTS", "trace")
    expect("P146", refused(reply) and found == [0] * 4, f"after SCRIPT KILL: {found}, {reply!r}")
    write = "pcall(redis.call, 'set', 'trace', 1) return 1"
    reply = bed.client(1)("EVAL", write, 0)
    expect("P148", refused(reply, "READONLY"), f"a write under pcall on a backup: {reply!r}")
    bed.client(0, "reader")("EVAL", write, 0)
    bed.client(0, "writer")("EVAL", "redis.call('flushall')", 0)
    found = everywhere(bed, "MGET", "trace", "kept")
    expect("P148", found == [[None, b"1"]] * 4, f"after scripts that exceed their users' roles: {found}")


@scene()
def scripts_are_kept(bed: Bed) -> None:
    client = bed.client()
    digest = client("SCRIPT", "LOAD", "return 8")
    assert client.pipeline([["FUNCTION", "LOAD", LIBRARY], ["FLUSHALL"]]) == [b"lib", "OK"]
    assert bed.cli("backup", 0, archive := f"{bed.folder}/archive")[0] == 0
    bed.stop(bed.members)
    for slot in bed.members:
        bed.wipe(slot)
    bed.url += "-restored"
    members = ",".join(map(bed.member, bed.members))
    assert bed.run("restore", archive, "--dir", bed.dir(0), "--members", members, "--coordinator", bed.url)[0] == 0
    bed.start_missing()
    found = everywhere(bed, "FCALL", "f", 0) + everywhere(bed, "EVALSHA", digest, 0)
    expect("P149", found == [7] * 4 + [8] * 4, f"after FLUSHALL, an archive and a restore: {found}")


@scene()
def subscribers(bed: Bed) -> None:
    client, listeners = bed.client(), [subscriber(bed, slot) for slot in (0, 3)]
    replies = [bed.client(1)("PUBLISH", "news", 0), bed.client(0, "reader")("PUBLISH", "news", 0)]
    replies += [client("PUBLISH", "+switch-master", 0)]
    expect("P155", refused(replies[0], "READONLY") and all(map(refused, replies)), f"refusals: {replies}")
    bed.network.split([3], [0, 1, 2])
    assert wait_for(lambda: refused(bed.access.ask(3, "GET", "k"), "MASTERDOWN"), 20)
    assert not any(map(refused, client.pipeline([["PUBLISH", "news", n] for n in range(100)])))
    bed.network.heal()
    heard = [numbers_heard(listener, 100) for listener in listeners]
    expect("P154", heard == [list(range(100))] * 2, f"a node that was cut off delivered {len(heard[1])} of 100")
    client = bed.client()
    bed.network.split([0], [1, 2, 3])
    reply = client("PUBLISH", "news", 666)
    successor = wait_for(lambda: [slot for slot in bed.writer(0) if slot], 30)[0]
    bed.network.heal()
    assert isinstance(reply, Error) and not refused(bed.client(successor)("PUBLISH", "news", 100))
    heard = [numbers_heard(listener, 1) for listener in listeners]
    held = heard[0] in ([], [100]) and heard[1] == [100]
    expect("P152", held, f"a cut-off primary answered {reply.word} to message 666; subscribers next got {heard}")


@scene()
def slow_subscriber(bed: Bed) -> None:
    client, slow, quick, count = bed.client(), subscriber(bed, 1), subscriber(bed, 1), 1500
    with ThreadPoolExecutor() as pool:
        heard = pool.submit(numbers_heard, quick, count)
        replies = [client("PUBLISH", "news", b"%08d" % n + os.urandom(100_000)) for n in range(count)]
        held = heard.result() == list(range(count)) and not any(map(refused, replies))
    expect("P156", held, f"beside a subscriber that reads nothing, another got {len(heard.result())} of {count}")
    part = numbers_heard(slow, count)
    expect("P156", len(part) < count and part == list(range(len(part))), f"the slow one was closed after {len(part)}")


def move_by_copying(bed: Bed, how: signal.Signals) -> None:
    bed.stop(bed.members, how)
    for slot in bed.members:
        shell("cp", "-a", bed.dir(slot), f"{bed.folder}/moved")
        bed.wipe(slot)
        os.rename(f"{bed.folder}/moved", bed.dir(slot))
    bed.start_missing()


@scene(coordinator="etcd1")
def copied_folders(bed: Bed) -> None:
    assert bed.client()("SET", "a", 1) == "OK"
    move_by_copying(bed, signal.SIGTERM)
    found = everywhere(bed, "GET", "a")
    expect("P157", found == [b"1"] * 4, f"all folders were copied after SIGTERM: {found}")
    assert bed.client()("SET", "a", 2) == "OK"
    move_by_copying(bed, signal.SIGKILL)
    stopped = wait_for(lambda: "lost data" in bed.cli("status", 0)[1], 30) and not bed.writer(1)
    expect("P157", stopped, "copies of killed nodes' folders stop the cluster")
    bed.cli("accept-loss", 0, "--yes")
    found = everywhere(bed, "GET", "a")
    expect("P157", found == [b"2"] * 4, f"accept-loss then loses nothing: {found}")


def resumes(bed: Bed, reason: str) -> bool:
    """Whether the cluster waits for that reason, until an operator confirms that nothing was put back."""
    waits = wait_for(lambda: reason in bed.cli("status", 0)[1], 30) and not bed.writer(3)
    return bool(waits and bed.cli("resume", 0, "--nothing-was-put-back")[0] == 0)


def restore_etcd(bed: Bed, snapshot: str) -> None:
    etcd, peer = bed.etcd, f"http://127.0.0.1:{bed.etcd.ports[0] + 1}"
    etcd.processes[0].kill()
    etcd.processes[0].wait()
    shutil.rmtree(data := f"{bed.folder}/etcd0")
    options = ["--name", "e0", "--initial-cluster", f"e0={peer}", "--initial-advertise-peer-urls", peer]
    shell("etcdctl", "snapshot", "restore", snapshot, "--data-dir", data, *options)
    etcd.start(0)
    assert wait_for(etcd.answers, 30)


@scene(coordinator="etcd1")
def restored_etcd(bed: Bed) -> None:
    snapshot = f"{bed.folder}/snapshot"
    shell("etcdctl", "--endpoints", f"{ETCD_IP}:{bed.etcd.ports[0]}", "snapshot", "save", snapshot)
    assert bed.cli("switchover", 0, "--to", "n1")[0] == 0 and bed.primary() == 1
    client, replies = bed.client(), []
    restore_etcd(bed, snapshot)
    for _ in range(50):
        replies.append(client("INCR", "n"))
        time.sleep(0.1)
    expect("P54", replies == list(range(1, 51)), f"a serving primary goes on, on one connection: {replies[-1]}")
    bed.stop([0, 3])
    assert wait_for(lambda: client("SET", "last", 1) == "OK", 20)
    bed.stop([1, 2])
    restore_etcd(bed, snapshot)
    for slot in 0, 3:
        bed.start(slot)
    waits = wait_for(lambda: "restored" in bed.cli("status", 0)[1], 30) and not bed.writer(3)
    expect("P54", waits, "the nodes that lack the last write wait, and status says why")
    bed.start_missing()
    expect("P54", resumes(bed, RECOVERED), "once every member has started, it waits for a confirmation")
    found = everywhere(bed, "GET", "last")
    expect("P54", found == [b"1"] * 4, f"and then: {found}")


@scene(coordinator="etcd1")
def waits_of_the_fault_model(bed: Bed) -> None:
    etcd = bed.etcd.processes[0]
    assert bed.client()("SET", "a", 1) == "OK"
    bed.stop([3])
    assert wait_for(lambda: "outside the sync set" in bed.cli("status", 0)[1], 30)
    bed.stop([0, 1, 2])
    for slot in 0, 1, 2:
        bed.start(slot)
    expect("P126", resumes(bed, "only they would know"), "a restart waits for the fourth member, or for a confirmation")

    (primary,) = bed.writer(30)
    backup, other = (slot for slot in (0, 1, 2) if slot != primary)
    bed.stop([other])
    assert bed.writer(30)
    etcd.send_signal(signal.SIGSTOP)
    *_, write, read = (bed.access.ask(primary, *words, timeout=5) for words in [("SET", "b", 1)] * 2 + [("GET", "a")])
    is_explained = "so writes are refused" in bed.cli("status", primary)[1]
    held = str(write).startswith("NOREPLICAS") and read == b"1" and is_explained
    expect("P51", held, f"two nodes without etcd refuse writes, serve reads, and say why: {write}, {read}")
    etcd.send_signal(signal.SIGCONT)
    expect("P51", bed.writer(15), "writes resume once etcd is back")

    bed.stop([backup])
    code, text = bed.cli("member add", primary, bed.member(4))
    is_explained = "two nodes with data" in text + bed.cli("status", primary)[1]
    expect("P56", code and is_explained, f"a lone node adds no member: {text}")

    bed.stop([primary])
    bed.etcd.call("kv/deleterange", key="/abreast/albums")
    assert bed.run("recover", "--coordinator", bed.url, "--dir", bed.dir(primary))[0] == 0
    bed.start_missing()
    expect("P53", resumes(bed, RECOVERED), "a recovered value waits for a confirmation")
    found = everywhere(bed, "GET", "a")
    expect("P53", found == [b"1"] * 4, f"and then: {found}")


@scene()
def small_cursors(bed: Bed) -> None:
    spot_checks.fill(bed.client(), 5000, 10)
    assert bed.client()("SADD", "set", *range(5000)) == 5000 and everywhere(bed, "EXISTS", "set") == [1] * 4
    clients = [bed.client(slot) for slot in bed.members]
    for command in ["SCAN"], ["SSCAN", "set"]:
        cursors, listed = [0], set()
        while len(cursors) == 1 or cursors[-1]:
            cursor, names = clients[len(cursors) % 4](*command, cursors[-1], "COUNT", 20)
            cursors.append(int(cursor))
            listed.update(set(names) - {b"mark", b"set"})
        held = max(cursors) < 1 << 32 and len(listed) == 5000
        expect("P158", held, f"{command[0]} listed {len(listed)}; its largest cursor was {max(cursors)}")


@contextlib.contextmanager
def repeating(*steps: Callable[[], object]) -> Iterator[None]:
    """Repeats each step in a thread of its own, also after its connection breaks."""
    stop = threading.Event()

    def repeat(step: Callable[[], object]) -> None:
        while not stop.is_set():
            try:
                step()
            except OSError:
                time.sleep(0.05)

    with ThreadPoolExecutor(len(steps)) as pool:
        results = pool.map(repeat, steps)
        try:
            yield
        finally:
            stop.set()
        list(results)


def change_primary(bed: Bed, kill: bool) -> None:
    old = bed.primary()
    if kill:
        bed.stop([old])
        assert bed.writer(60)
        bed.start(old)
    else:
        assert wait_for(lambda: bed.cli("switchover", old)[0] == 0, 30)
    bed.primary()


@scene()
def waiters(bed: Bed) -> None:
    client = bed.client()

    def blocked(count: int) -> None:
        assert wait_for(lambda: b"blocked_clients:%d\r" % count in client("INFO", "clients"), 10)

    queue = [bed.client(0) for _ in range(21)]
    for number, waiter in enumerate(queue):
        waiter.send([("BLPOP", "first", "second", 0)])
        blocked(number + 1)
    queue.pop(3).close()
    blocked(20)
    client.pipeline([("MULTI",), ("RPUSH", "second", *range(5, 10)), ("RPUSH", "first", *range(5)), ("EXEC",)])
    got = [int(waiter.read()[1]) for waiter in queue[:10]]
    expect("P172", got == list(range(10)), f"waiters are served in order, from the key that they named first: {got}")
    followers = [bed.client(slot) for slot in (1, 2)]
    for follower in followers:
        follower.send([("XREAD", "BLOCK", 0, "STREAMS", "stream", 0)])
    assert bed.cli("switchover", 0, "--to", "n1")[0] == 0
    told = [refused(waiter.read(), "UNBLOCKED") and spot_checks.closed(waiter.sock, 10) for waiter in queue[10:]]
    expect("P173", all(told), "a primary that steps down unblocks its waiters, and closes their connections")
    entry = bed.client()("XADD", "stream", "*", "job", 1)
    heard = [follower.read() for follower in followers]
    expect("P173", heard == [[[b"stream", [[entry, [b"job", b"1"]]]]]] * 2, f"XREAD on a backup goes on: {heard}")


@scene(memory=32)
def caches(bed: Bed) -> None:
    """A cache reads its key again only when it is told to, so one lost invalidation leaves it stale."""
    cached: dict[tuple[int, bool], int] = {}
    stale: list[object] = []

    def keep_cache(slot: int, broadcast: bool) -> None:
        while True:
            with contextlib.suppress(OSError):
                connection = bed.access.connect(slot, timeout=600, protocol=3)
                connection.send([("CLIENT", "TRACKING", "ON", *["BCAST", "PREFIX", "count"] * broadcast)])
                connection.send([("GET", "count")])
                reading = True
                while not isinstance(reply := connection.read(), Error):
                    if isinstance(reply, bytes):
                        cached[slot, broadcast], reading = int(reply), False
                    elif isinstance(reply, list) and not reading:
                        connection.send([("GET", "count")])
                        reading = True
            time.sleep(0.05)

    def write() -> None:
        for slot in bed.members:
            with contextlib.suppress(OSError), contextlib.closing(bed.client(slot)) as client:
                while not stale and isinstance(value := [client("INCR", "count") for _ in range(3)][-1], int):
                    if not wait_for(lambda: min(cached.values()) >= value, 60, 0.002):
                        stale.append((value, dict(cached)))
                    if value % 100 < 3:
                        break

    assert bed.client()("SET", "count", 0) == "OK"
    for arguments in [(slot, broadcast) for slot in bed.members for broadcast in (False, True)]:
        cached[arguments] = -1
        threading.Thread(target=keep_cache, args=arguments, daemon=True).start()
    with repeating(write):
        for kill in False, True, False, True, False:
            spot_checks.fill(bed.client(), 20_000)
            time.sleep(2)
            change_primary(bed, kill)
    expect("P177", not stale and min(cached.values()) > 0, f"8 caches followed {min(cached.values())} writes: {stale}")


@scene()
def keyspace_events(bed: Bed) -> None:
    assert bed.client()("CONFIG", "SET", "notify-keyspace-events", "El") == "OK"
    listeners = [bed.client(slot) for slot in bed.members]
    for listener in listeners:
        assert listener("SUBSCRIBE", "__keyevent@3__:rpush")[0] == b"subscribe"
    for start in range(0, 3000, 1000):
        bed.client().pipeline([("SELECT", 3), *(("RPUSH", number, "x") for number in range(start, start + 1000))])
        change_primary(bed, kill=False)
    held = all(numbers_heard(listener, 3000) == list(range(3000)) for listener in listeners)
    expect("P178", held, "every node gave each event once and in order, under three primaries")


def start_redis(folder: str, port: int, file: str) -> Callable[[], Any]:
    options = ["--port", str(port), "--bind", "127.0.0.1", "--dir", folder, "--dbfilename", file, "--save", ""]
    options += ["--repl-backlog-size", "256mb", "--repl-diskless-sync-delay", "0"]
    subprocess.Popen(["redis-server", *options], stdout=subprocess.DEVNULL)
    ping = ["redis-cli", "-p", str(port), "PING"]
    assert wait_for(lambda: b"PONG" in subprocess.run(ping, capture_output=True).stdout, 30)
    return lambda: Connection(("127.0.0.1", port), 60)


def imported_data(client: Any) -> list[Any]:
    reads: list[Any] = [("LRANGE", "list", 0, -1), ("GET", "sum"), ("ZRANGE", "scores", 0, -1, "WITHSCORES")]
    reads += [("SELECT", 2), ("XRANGE", "stream", "-", "+"), ("SELECT", 0)]
    return list(client.pipeline([("MULTI",), *reads, ("EXEC",)])[-1])


@scene(memory=32)
def import_and_export(bed: Bed) -> None:
    redis = start_redis(bed.folder, 6400, "source.rdb")
    source = redis()
    spot_checks.fill(source, 50_000)

    def write() -> None:
        number = random.randrange(1000)
        block: list[Any] = [("RPUSH", "list", number), ("INCRBY", "sum", number), ("ZINCRBY", "scores", 1, number)]
        block += [("SELECT", 2), ("XADD", "stream", "*", "number", number), ("SELECT", 0)]
        source.pipeline([("MULTI",), *block, ("EXEC",)])
        time.sleep(0.0005)

    def follow() -> "subprocess.Popen[str]":
        line = bed.command_line("import", "redis://127.0.0.1:6400", f"{ip(3)}:{bed.port}", "--follow")
        importer, length = subprocess.Popen(**line), redis()("LLEN", "list") + 2000
        wait_for(lambda: importer.poll() is not None or bed.client()("LLEN", "list") > length, 90)
        assert importer.poll() is None, importer.communicate()
        return importer

    with repeating(write):
        importer = follow()
        for kill in True, False, True:
            change_primary(bed, kill)
            assert importer.poll() is None, importer.communicate()
            importer.kill()
            importer = follow()
        saved = bed.client()("LLEN", "list")
        exported = bed.cli("export", (bed.primary() + 1) % 4, f"{bed.folder}/export.rdb")
    importer.terminate()
    said, wanted = importer.communicate(timeout=90)[0], imported_data(source)
    held = importer.returncode == 0 and imported_data(bed.client()) == wanted
    expect("P179", held, f"{len(wanted[0])} blocks were each applied once: {said.splitlines()[-1]}")
    assert exported[0] == 0, exported
    numbers, total, _, _, stream, _ = imported_data(start_redis(bed.folder, 6401, "export.rdb")())
    length = len(numbers)
    held = (numbers, stream, int(total)) == (wanted[0][:length], wanted[4][:length], sum(map(int, numbers)))
    expect("P181", held and length >= saved, f"the export has the first {length} blocks; {saved} were saved before it")


@scene(zones="aabb")
def two_zones(bed: Bed) -> None:
    """The cluster starts without zones, and gets them by a rolling restart."""
    bed.settings["name_zones"] = True
    for slot in bed.members:
        bed.stop([slot], signal.SIGTERM)
        bed.start(slot)
        bed.primary()
    for count, with_primary in (1000, True), (2000, False):
        assert wait_for(lambda: "not yet saved" not in bed.cli("status", bed.primary())[1], 30)
        time.sleep(2)  # a loss within a second of a restart may need both zones back
        home = bed.primary() // 2
        lost = [slot for slot in bed.members if (slot // 2 == home) == with_primary]
        assert bed.client().pipeline([("INCR", "count")] * 1000)[-1] == count
        bed.stop(lost)
        expect("P168", not bed.writer(4), "one zone alone acknowledges no write")
        for slot in lost:
            bed.wipe(slot)
        bed.start(lost[0])
        expect("P168", bed.writer(60), "writes resume once one member of the lost zone has started, empty")
        bed.start_missing()
        found = everywhere(bed, "GET", "count")
        expect("P168", found == [b"%d" % count] * 4, f"no saved write is lost: {found}")


@scene(memory=32)
def stored_text(bed: Bed) -> None:
    """Text is stored otherwise than the random bytes that the other checks write."""
    draw = random.Random(1)
    words = [bytes(draw.choices(b"etaoinshrdlu", k=draw.randint(1, 12))) for _ in range(3000)]
    words[20:20] = [b"", b"  ", b"\0", b"\xff\xfe", b"\r\n", "\u00e9\u4e2d".encode(), b"x" * 300]
    wanted: dict[int, bytes] = {}
    for _ in range(3):
        client = bed.client()
        for _ in range(100):
            vocabulary = words[: draw.choice([30, 300, 3000])]
            keys = draw.sample(range(100_000), 500)
            values = {key: b" ".join(draw.choices(vocabulary, k=draw.randrange(200))) for key in keys}
            assert client("MSET", *(part for pair in values.items() for part in pair)) == "OK"
            wanted.update(values)
        change_primary(bed, kill=True)
    bed.stop(bed.members)
    bed.wipe(3)
    bed.start_missing()
    everywhere(bed, "EXISTS", 0)
    for slot in bed.members:
        client = bed.client(slot)
        found = [value for at in range(0, 100_000, 500) for value in client("MGET", *range(at, at + 500))]
        wrong = sum(value != wanted.get(key) for key, value in enumerate(found))
        expect("P2", len(found) == 100_000 and not wrong, f"n{slot} has {wrong} wrong values of {len(wanted)}")


if __name__ == "__main__":
    sys.exit(spot_checks.main())
