#!/usr/bin/env python3
"""Staged checks of ONCE, trimmed logs, streams, damaged imports and data on disk. They run as those of spot_checks.py.

usage: data_checks.py ABREAST [NAME…]   (exit 1: a promise is broken; 2: a scene could not be set)
With the path of release 0.2's program in $RELEASED_PROGRAM, it also checks the upgrade from that.
"""

import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import spot_checks
from feature_checks import Bed, change_primary, everywhere, repeating, scene, start_redis
from promise_checker.feed_clients import ODD_NUMBERS, Workload
from promise_checker.testbed import ip, wait_for
from promise_checker.wire import plain
from spot_checks import expect, refused

spot_checks.SCENES.clear()


def restart_all_with_one_empty(bed: Bed) -> None:
    """The node that had to copy everything then becomes the primary."""
    bed.stop(bed.members)
    bed.wipe(3)
    bed.start_missing()
    assert wait_for(lambda: bed.primary() == 3 or bed.cli("switchover", 3, "--to", "n3")[0] == 0, 60)


@scene(memory=32)
def once_rules(bed: Bed) -> None:
    client, writer = bed.client(), bed.client(user="writer")
    client.pipeline([("SET", "text", "x"), ("SET", "large", os.urandom(8 << 20)), ("WATCH", "text")])
    writer("SET", "text", "y")
    firsts = [client.pipeline([("MULTI",), ("INCR", "n"), ("ONCE", "c", 1, "EXEC")])[-1]]
    commands: list[Any] = [("LPUSH", "text", 1), ("EVALSHA", "0" * 40, 0), ("BLPOP", "q", 0.01), ("GETDEL", "large")]
    firsts += [client("ONCE", "c", number, *command) for number, command in enumerate(commands, 2)]
    assert plain(firsts[0]) is None and refused(firsts[1], "WRONGTYPE") and len(firsts[4]) == 8 << 20, firsts[:4]
    expect("P185", writer("ONCE", "c", 1, "INCR", "own") == 1, "each user has its own names")
    aborted = client.pipeline([("MULTI",), ("INCR",), ("ONCE", "c", 6, "EXEC")])[-1]
    on_backup = bed.client(1)("ONCE", "c", 6, "INCR", "n")
    held = refused(aborted, "EXECABORT") and refused(on_backup, "READONLY") and client("ONCE", "c", 6, "INCR", "n") == 1
    expect("P185", held, "a refusal leaves the number unused")
    empty = client.pipeline([("MULTI",), ("ONCE", "c", 7, "EXEC")])[-1]
    late = client.pipeline([("MULTI",), ("INCR", "n"), ("ONCE", "c", 7, "EXEC"), ("GET", "n")])[-2:]
    expect("P185", empty == [] and late == [[], b"1"], "an empty block keeps the original from running")
    crowd = [("ONCE", f"client{n}", number, "INCR", "crowd") for n in range(20_000) for number in (1, 1000)]
    counts = client.pipeline(crowd)
    spot_checks.fill(client, 100_000)
    for name, command in ("restarts and a copy", "PING"), ("FLUSHALL", "FLUSHALL"):
        bed.client()(command)
        restart_all_with_one_empty(bed)
        client = bed.client()
        before = client("MGET", "n", "crowd")
        repeats = client.pipeline([("ONCE", "c", number, "INCR", "n") for number in range(1, 6)])
        held = repeats == firsts and client.pipeline(crowd) == counts and client("MGET", "n", "crowd") == before
        expect("P185", held, f"errors, nils, 8 MiB and {len(counts)} numbers are given again after {name}")
    expect("P28", everywhere(bed, "KEYS", "*") == [[b"mark"]] * 4, "the saved replies are not among the keys")


@scene(memory=32, env={"ABREAST_KEEP_LOG": "128MiB"})
def trimmed_log(bed: Bed) -> None:
    """Consumers read from the start of each log while it is trimmed. A follower is away meanwhile."""
    client, archive, written, replies = bed.client(), f"{bed.folder}/archive", {}, []
    follower = subprocess.Popen(**bed.command_line("backup", f"{ip(1)}:{bed.port}", archive, "--follow"))
    assert follower.stdout and any("Following the log" in line for line in follower.stdout)
    written[client("AT", 0, 0, "SET", "first", 1)[0]] = b"first"

    def archive_end() -> int:
        code, text = bed.run("check-backup", archive)
        return int(re.findall(r"covers positions \d+ to (\d+)", text)[0]) if code == 0 else 0

    expect("P191", wait_for(lambda: archive_end() >= min(written), 10), "a running follower saves a write within 10 s")
    follower.send_signal(signal.SIGKILL)

    def read_start() -> None:
        with contextlib.closing(bed.client(random.randrange(4))) as consumer:
            after = 0
            for _ in range(10):
                reply = consumer("CHANGES", after, "COUNT", 3)
                replies.append((after, reply, len(written)))
                after = (
                    int(reply.split()[1]) - 1 if refused(reply, "TRIMMED") else after if refused(reply) else reply[0]
                )
                time.sleep(0.02)

    def all_trimmed() -> bool:
        starts = [bed.access.ask(slot, "CHANGES", 500, "COUNT", 1, timeout=30) for slot in bed.members]
        return all(refused(start, "TRIMMED") for start in starts)

    with repeating(read_start, read_start):
        while len(written) < 2000 or (len(written) < 4000 and not all_trimmed()):
            key = b"k%d" % (len(written) % 100)
            if not refused(reply := client("AT", 0, 0, "SET", key, os.urandom(256 << 10))):
                written[reply[0]] = key
    expect("P190", all_trimmed(), f"every log is trimmed after {len(written) // 4} MiB, whoever has yet to read it")
    gaps = [(after, int(reply.split()[1]), count) for after, reply, count in replies if refused(reply, "TRIMMED")]
    kept = min(count + 1 - sum(position < first for position in written) for _, first, count in gaps) / 4
    # In the log, trailers add 4.2% to each value, and padding up to 1.6%.
    expect("P190", kept * 1.058 >= 128, f"at least {kept} MiB of values were kept")
    expect("P189", all(first > after + 1 for after, first, _ in gaps), f"{len(gaps)} TRIMMED replies name a real gap")
    lists = [(after, *reply) for after, reply, _ in replies if not refused(reply)]
    held = all(got == [[at, [key]] for at, key in written.items() if after < at <= last] for after, last, got in lists)
    starts = {after + 1 for after, _, _ in lists} & {first for _, first, _ in gaps}
    expect("P189", held and starts, f"{len(lists)} replies skip nothing, from {len(starts)} starts that TRIMMED named")
    code, text = bed.cli("backup", 1, archive, "--follow")
    expect("P194", code == 1 and "trimmed" in text and archive_end() >= min(written), text)


@scene(memory=32)
def feed_of_databases(bed: Bed) -> None:
    """Quick and slow writes race with swaps and flushes. The positions in their replies say what must be listed."""
    start, numbers, records = bed.client()("CHANGES", "$")[0], itertools.count(), {}
    slow = "redis.call('set', KEYS[1], 1) for _ = 1, ARGV[1] do end"

    def step(database: int, replaces: bool) -> Callable[[], None]:
        client = bed.client()
        client("SELECT", database)

        def send() -> None:
            key = (b"%d" % next(numbers)).ljust(random.choice([0, 0, 500]), b"x")
            writes: list[Any] = [("SET", key, 1), ("SADD", key, 1), ("EVAL", slow, 1, key, random.randrange(200_000))]
            command = random.choice([("SWAPDB", 1, 2)] * 9 + [("FLUSHDB",)] if replaces else writes)
            # The SET makes a record even of a flush that finds nothing.
            block = [("MULTI",), ("SET", key, 1), command, ("AT", 0, 0, "EXEC")]
            if not refused(reply := client.pipeline(block if "FLUSHDB" in command else [("AT", 0, 0, *command)])[-1]):
                records[reply[0]] = database, command[0], key
            time.sleep(0.005 * replaces)

        return send

    with repeating(*(step(1 + n % 2, n < 2) for n in range(8))):
        assert wait_for(lambda: len(records) > 15_000, 120)
    feeds: dict[int, list[Any]] = {1: [], 2: []}
    keys: dict[int, set[bytes]] = {1: set(), 2: set()}
    for position, (database, name, key) in sorted(records.items()):
        if name == "SWAPDB":
            keys = {1: keys[2], 2: keys[1]}
        else:
            keys[database] = set() if name == "FLUSHDB" else keys[database] | {key}
        for listed in (1, 2) if name == "SWAPDB" else (database,):
            feeds[listed].append([position, None if name in ("SWAPDB", "FLUSHDB") else [key]])
    change_primary(bed, kill=True)
    for slot, database in itertools.product(bed.members, feeds):
        client, after, got = bed.client(slot), start, []
        client("SELECT", database)
        while after < max(records):
            after, listed_records = client("CHANGES", after, "BLOCK", 1000)
            got += [[position, plain(names)] for position, names in listed_records]
        held = got == feeds[database] and set(client("KEYS", "*")) == keys[database]
        listed_by, wanted_by = dict(got), dict(feeds[database])
        wrong = [at for at in sorted(listed_by | wanted_by) if listed_by.get(at, []) != wanted_by.get(at, [])]
        shown = [(at, listed_by.get(at, []), records.get(at)) for at in wrong]
        expect("P187", held, f"n{slot} lists {len(got)} records in database {database}; wrong: {shown}")


@scene(memory=32)
def claimed_entries(bed: Bed) -> None:
    """The same commands go to Redis, while the primary changes."""
    redis, draw, wrong, last = start_redis(bed.folder, 6400, "model.rdb")(), random.Random(1), [], 0
    for kill in True, False, True, False:
        commands: list[Any] = [("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM")]
        for _ in range(1500):
            commands += [("XADD", "s", last + n, "f", draw.randbytes(1000)) for n in range(1, 11)]
            last += 10
            consumer, entry = f"c{draw.randrange(4)}", draw.randint(1, last)
            choices = [
                ("XREADGROUP", "GROUP", "g", consumer, "COUNT", 50, "STREAMS", "s", ">"),
                ("XCLAIM", "s", "g", consumer, 0, entry, entry + 1),
                ("XAUTOCLAIM", "s", "g", consumer, 0, entry, "COUNT", 7),
                ("XACK", "s", "g", *range(entry, entry + 9)),
                ("XDEL", "s", entry),
                ("XTRIM", "s", "MINID", entry // 10),
                ("XTRIM", "s", "MAXLEN", last * 9 // 10),
            ]
            commands.append(draw.choice(choices))
        client = bed.client()
        for at in range(0, len(commands), 100):
            batch = commands[at : at + 100]
            pairs = zip(batch, client.pipeline(batch), redis.pipeline(batch), strict=True)
            wrong += [(command[:6], got) for command, got, wanted in pairs if got != wanted]
        change_primary(bed, kill)
    expect("P195", not wrong, f"{len(wrong)} replies differ from Redis's, with {last} entries: {wrong[:1]}")
    restart_all_with_one_empty(bed)
    pending = ("XPENDING", "s", "g", "-", "+", last)
    wanted, *found = (
        [(entry, owner, count) for entry, owner, _, count in reply]
        for reply in [redis(*pending), *everywhere(bed, *pending)]
    )
    expect("P195", found == [wanted] * 4, f"every node has Redis's owners and counts for {len(wanted)} pending entries")


@scene()
def damaged_imports(bed: Bed) -> None:
    source, draw, address = start_redis(bed.folder, 6400, "source.rdb")(), random.Random(1), f"{ip(1)}:{bed.port}"
    spot_checks.fill(source, 20_000)
    assert source("SAVE") == "OK"
    path, copy = Path(f"{bed.folder}/source.rdb"), Path(f"{bed.folder}/damaged.rdb")
    sound, codes = path.read_bytes(), []
    for at in len(sound) - 1, len(sound) - 9, *draw.sample(range(len(sound)), 6):
        for damaged in sound[:at], sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]:
            copy.write_bytes(damaged)
            codes.append(bed.run("import", copy, address)[0])
    expect("P180", set(codes) == {1} and bed.client()("KEYS", "*") == [], f"{len(codes)} damaged files wrote nothing")
    assert source.pipeline([("SET", "k" * 70_000, 1), ("SAVE",)]) == ["OK", "OK"]
    code, text = bed.run("import", path, address)
    expect(
        "P180", code == 1 and len(bed.client()("KEYS", "*")) == 20_000, f"all but a long key is copied: {text[-200:]}"
    )


@scene(memory=32)
def stored_numbers(bed: Bed) -> None:
    """Keys, members and values that are mostly digits, many of which differ only in how a number is written."""
    draw = random.Random(1)

    def name() -> bytes:
        shape = draw.choice(["{}", "album:{}:likes", "user:{}:{}", "{}.{}", "{}-{}-{}", "p{}\0{}", "é{}"])
        usual = draw.randrange(10 ** draw.randint(1, 21))
        forms = [usual] * 4 + [f"{usual:08}", f"{usual:x}", -usual, draw.choice(ODD_NUMBERS)]
        return shape.format(*draw.choices(forms, k=3)).encode()

    strings = {name(): name() for _ in range(400_000)}
    hashes = {b"h" + name(): {name(): name() for _ in range(draw.choice([1, 5, 400]))} for _ in range(3000)}
    writes: list[Any] = [("SET", *pair) for pair in strings.items()]
    writes += [("HSET", key, *(part for pair in fields.items() for part in pair)) for key, fields in hashes.items()]
    draw.shuffle(writes)
    client = bed.client()
    for at in range(0, len(writes), 5000):
        assert not any(map(refused, client.pipeline(writes[at : at + 5000])))
    spot_checks.fill(client, 100_000, prefix="filler")
    restart_all_with_one_empty(bed)
    keys = [*strings, *(name() for _ in range(50_000))]
    for slot in 0, 3:
        client = bed.client(slot)
        values = (value for at in range(0, len(keys), 500) for value in client("MGET", *keys[at : at + 500]))
        wrong = sum(value != strings.get(key) for key, value in zip(keys, values, strict=True))
        for key, fields in hashes.items():
            field = draw.choice([*fields, name()])
            one, whole = client.pipeline([("HGET", key, field), ("HGETALL", key)])
            wrong += one != fields.get(field) or dict(zip(whole[::2], whole[1::2], strict=True)) != fields
        expect("P29", not wrong, f"n{slot} has {wrong} wrong of {len(keys)} strings and {len(hashes)} hashes")


@scene(memory=32)
def renewed_deadlines(bed: Bed) -> None:
    """Keys on disk get other deadlines, names and databases, before their first deadline and a failover."""
    client, count, began = bed.client(), 30_000, time.time()
    first, second, far = (int((began + seconds) * 1000) for seconds in (65, 77, 3600))
    changes: list[tuple[Any, int]] = [
        (lambda key: [], first),
        (lambda key: [("PEXPIREAT", key, far)], far),
        (lambda key: [("PEXPIREAT", key, second)], second),
        (lambda key: [("PEXPIREAT", key, far), ("PEXPIREAT", key, first - 500)], first),
        (lambda key: [("PEXPIREAT", key, far), ("PEXPIREAT", key, second)], second),
        (lambda key: [("PEXPIREAT", key, second), ("PERSIST", key)], far),
        (lambda key: [("PEXPIREAT", key, second), ("DEL", key), ("SET", key, 1)], far),
        (lambda key: [("PEXPIREAT", key, second), ("RENAME", key, "spare"), ("RENAME", "spare", key)], second),
        (lambda key: [("PEXPIREAT", key, second), ("COPY", key, "spare"), ("RENAME", "spare", key)], second),
        (lambda key: [("PEXPIREAT", key, second), ("COPY", key, key, "DB", 1), ("MOVE", key, 2)], first),
        (lambda key: [("SET", key, 1, "PXAT", second), ("SET", key, 2, "KEEPTTL")], second),
    ]

    def make(key: int) -> list[Any]:
        value = os.urandom(2000)
        return [("SET", key, value) if key % 2 else ("HSET", key, "f", value), ("PEXPIREAT", key, first)]

    for step in make, lambda key: changes[key % len(changes)][0](key):
        for at in range(0, count, 100):
            block = [command for key in range(at, at + 100) for command in step(key)]
            assert not refused(reply := client.pipeline([("MULTI",), *block, ("EXEC",)])[-1]), reply
    assert time.time() < first / 1000 - 1, "the keys took too long to write"
    restart_all_with_one_empty(bed)
    for deadline in first, second:
        time.sleep(max(0, deadline / 1000 + 2 - time.time()))
        wanted = {key for key in range(count) if changes[key % len(changes)][1] > deadline}
        client = bed.client()
        wait_for(lambda client=client, wanted=wanted: client("DBSIZE") <= len(wanted), 8)
        size, found = client("DBSIZE"), [set(map(int, keys)) for keys in everywhere(bed, "KEYS", "[0-9]*")]
        client("DEL", "mark")
        assert deadline == second or time.time() < second / 1000 - 1, "the keys took too long to read"
        expect("P32", size == len(wanted), f"{size} keys are left, of which {len(wanted)} are not due")
        expect("P30", found == [wanted] * 4, "every node has exactly those")
    sizes = client.pipeline([("SELECT", 1), ("DBSIZE",), ("SELECT", 2), ("DBSIZE",)])[1::2]
    expect("P32", sizes == [0, 0], f"the keys that went to other databases are deleted too: {sizes}")


def upgrade_from_release(bed: Bed) -> None:
    """Half of the old release's data is then overwritten, so that merges meet both formats."""
    new, old = bed.binary, os.environ["RELEASED_PROGRAM"]
    bed.stop(bed.members)
    for slot in bed.members:
        bed.wipe(slot)
    bed.binary, bed.url = old, f"{bed.url}-released"
    bed.init()
    bed.start_missing()
    draw, wanted, counts = Workload(1), {}, [0]
    deadline = int(time.time()) + 45

    def write(keys: range) -> None:
        client = bed.client()
        for at in range(0, len(keys), 500):
            values = {f"album:{key}": draw.text() for key in keys[at : at + 500]}
            assert client("MSET", *(part for pair in values.items() for part in pair)) == "OK"
            wanted.update(values)

    def count() -> None:
        if not refused(reply := counter("INCR", "count")):
            counts.append(reply)

    counter = bed.client()
    counter.pipeline([("SET", f"session:{n}", n, "EXAT", deadline) for n in range(2000)])
    write(range(60_000))
    with repeating(count):
        assert wait_for(lambda: len(counts) > 100, 30)
        for slot in 3, 2, 1, 0:
            bed.stop([slot], signal.SIGTERM)
    bed.binary = new
    bed.start_missing()
    renewals = [("EXPIREAT", f"session:{n}", deadline + (3600 if n % 2 else 3)) for n in range(1000)]
    assert bed.client().pipeline(renewals) == [1] * 1000, "the upgrade took too long"
    write(range(0, 60_000, 2))
    time.sleep(max(0, deadline + 5 - time.time()))
    found = [int(total) - counts[-1] for total in everywhere(bed, "GET", "count")]
    expect("P159", found in ([0] * 4, [1] * 4), f"none is lost of {counts[-1]} writes while the nodes stopped")
    keys, sizes = list(wanted), everywhere(bed, "DBSIZE")
    expect("P159", sizes == [len(keys) + 502] * 4, f"only the 500 sessions that were renewed for long remain: {sizes}")
    for slot in bed.members:
        client = bed.client(slot)
        values = [value for at in range(0, len(keys), 500) for value in client("MGET", *keys[at : at + 500])]
        expect("P159", values == list(wanted.values()), f"n{slot} has all {len(keys)} values")
    expect("P159", bed.cli("verify", 0)[0] == 0, "verify passes")
    bed.stop([3])
    bed.binary = old
    bed.start(3)
    expect("P159", wait_for(bed.nodes[3].poll, 30), "the old release refuses an upgraded folder")


if "RELEASED_PROGRAM" in os.environ:
    scene(memory=32)(upgrade_from_release)

if __name__ == "__main__":
    sys.exit(spot_checks.main())
