#!/usr/bin/env python3
"""Staged checks of what scripts, waiters, subscribers and imports meet when nodes fail. They run as spot_checks.py's.

usage: client_checks.py ABREAST [NAME…]   (exit 1: a promise is broken; 2: a scene could not be set)
The scene `ten_minutes_of_once` takes that long.
"""

import json
import os
import signal
import subprocess
import sys
import time
from typing import Any

import spot_checks
from feature_checks import LIBRARY, Bed, change_primary, everywhere, numbers_heard, repeating, scene, start_redis
from promise_checker.model import Model
from promise_checker.testbed import ip, wait_for
from promise_checker.wire import plain
from spot_checks import expect, refused

spot_checks.SCENES.clear()

SCRIPTS = [
    "return {1, 2.9, 'x', true, false, {3}, nil, 4}",
    "return {KEYS[1], ARGV[1], #KEYS, #ARGV}",
    "return redis.call('get', 'absent')",
    "return redis.call('hset', KEYS[1], 'field', ARGV[1])",
    "return redis.call('hgetall', KEYS[1])",
    "redis.setresp(3) return redis.call('hgetall', KEYS[1])",
    "return redis.pcall('incr', KEYS[1])",
    "redis.call('incr', 'undeclared') return redis.call('incr', KEYS[1])",
    "return redis.call('get', 'undeclared')",
    "return redis.call('no such command')",
    "return redis.error_reply('MINE went wrong')",
    "return redis.status_reply('FINE')",
    "return {double = 1.5}",
    "return unknown",
    "global = 1",
    "return (",
    "return {cjson.encode({1, {a = 'b'}}), cmsgpack.pack({1, 2}), struct.pack('>H', 258), bit.bxor(5, 3)}",
    "return redis.sha1hex(ARGV[1])",
]
# Each blocking command, and the write that serves it.
PUSH, ADD = "RPUSH queue a b c", "ZADD queue 1 a 2 b 3 c"
BLOCKING = {
    "BLPOP queue 0": PUSH,
    "BRPOP queue 0": PUSH,
    "BLMOVE queue taken RIGHT LEFT 0": PUSH,
    "BRPOPLPUSH queue taken 0": PUSH,
    "BLMPOP 0 1 queue RIGHT COUNT 2": PUSH,
    "BZPOPMIN queue 0": ADD,
    "BZPOPMAX queue 0": ADD,
    "BZMPOP 0 1 queue MIN COUNT 2": ADD,
}


def block(waiter: Any, other: Any, command: str) -> None:
    """Sends the command, and returns once the server counts it as waiting."""
    waiter.send([command.split()])
    assert wait_for(lambda: b"blocked_clients:1\r" in other("INFO", "clients"), 10)


@scene()
def scripts_as_in_redis(bed: Bed) -> None:
    with Model(0) as redis:
        for protocol in 2, 3:
            commands = [("HELLO", protocol), *(("EVAL", script, 1, "hash", protocol) for script in SCRIPTS)]
            replies = zip(SCRIPTS, bed.client().pipeline(commands)[1:], redis.pipeline(commands)[1:], strict=True)
            wrong = [(script, got, wanted) for script, got, wanted in replies if got != wanted]
            expect("P145", not wrong, f"{len(SCRIPTS)} scripts have Redis's replies in RESP{protocol}: {wrong}")
            change_primary(bed, kill=True)
    client, write = bed.client(), ("EVAL", "return redis.call('incr', 'watched')", 0)
    assert client("WATCH", "watched") == "OK" and bed.client()(*write) == 1
    reply = plain(client.pipeline([("MULTI",), write, ("EXEC",)])[-1])
    held = reply is None and everywhere(bed, "GET", "watched") == [b"1"] * 4
    expect("P145", held, "WATCH notices a script's write to a key that it did not declare")
    reply = client("EVAL", "return redis.call('blpop', 'absent', 0)", 0)  # which Redis 7.0 refuses
    expect("P145", reply is None, f"a blocking command in a script answers as if its time were up: {reply}")


@scene()
def every_blocking_command(bed: Bed) -> None:
    redis = start_redis(bed.folder, 6400, "model.rdb")
    reads = [("LRANGE", "queue", 0, -1), ("ZRANGE", "queue", 0, -1), ("LRANGE", "taken", 0, -1)]
    for command, write in BLOCKING.items():
        replies = []
        for connect in bed.client, redis:
            waiter, client = connect(), connect()
            at_once = client.pipeline([("DEL", "queue"), ("MULTI",), command.split(), ("EXEC",)])[-1]
            block(waiter, client, command)
            replies.append([at_once, client(*write.split()), waiter.read()])
        change_primary(bed, kill=True)
        held = replies[0] == replies[1] and all(everywhere(bed, *read) == [redis()(*read)] * 4 for read in reads)
        expect("P170", held, f"{command} is served as in Redis, and outlasts the primary: {replies[0]}")


@scene()
def waiters_on_lost_nodes(bed: Bed) -> None:
    cut_off, rebuilt, listener = bed.client(1), bed.client(2), bed.client(2)
    block(cut_off, bed.client(1), "XREAD BLOCK 0 STREAMS stream 0")
    bed.network.split([1], [0, 2, 3])
    reply, seconds = spot_checks.timed(cut_off.read)
    expect("P196", refused(reply, "MASTERDOWN") and seconds <= 5, f"cut off: {reply}, after {seconds} s")
    bed.network.heal()
    assert bed.primary() == 0 and listener("SUBSCRIBE", "news")[0] == b"subscribe"
    block(rebuilt, bed.client(2), "XREAD BLOCK 0 STREAMS stream 0")
    client, sent = bed.client(), list[object]()
    with repeating(lambda: sent.append(client("PUBLISH", "news", len(sent)))):
        assert bed.cli("rebuild", 0, "n2")[0] == 0
        expect("P196", refused(reply := rebuilt.read(), "LOADING"), f"rebuilt: {reply}")
        bed.primary()
    heard = numbers_heard(listener, len(sent))
    held = heard == list(range(len(heard)))
    expect("P150", held, f"a rebuilt node's subscriber got {len(heard)} of {len(sent)} messages, with no gap")


@scene()
def shard_channels(bed: Bed) -> None:
    for kill in False, True, False, True:
        primary = bed.primary()
        listeners = [bed.client(slot) for slot in bed.members if not (kill and slot == primary)]
        assert all(listener("SSUBSCRIBE", "news")[0] == b"ssubscribe" for listener in listeners)
        bed.client().pipeline([("SPUBLISH", "news", number) for number in range(2000)])
        change_primary(bed, kill)
        bed.client().pipeline([("SPUBLISH", "news", number) for number in range(2000, 4000)])
        held = all(numbers_heard(listener, 4000) == list(range(4000)) for listener in listeners)
        expect("P151", held, f"{len(listeners)} nodes gave each message once and in order, under two primaries")
        for listener in listeners:
            listener.close()


@scene()
def message_before_ping(bed: Bed) -> None:
    for kill in False, True:
        change_primary(bed, kill)
        publisher, listener, late = bed.client(), bed.client(), None
        for number, command in enumerate(["PING", "UNSUBSCRIBE"] * 1000):
            count = 200 if number % 100 < 2 else 1
            assert listener("SUBSCRIBE", "news")[0] == b"subscribe"
            assert publisher.pipeline([("PUBLISH", "news", b"x" * 1000)] * count) == [1] * count
            kinds = [listener(command)[0]]
            while kinds[-1] == b"message":
                kinds.append(listener.read()[0])
            if len(kinds) != count + 1:
                late = f"{command} was answered after {len(kinds) - 1} of {count} messages"
                break
        expect("P201", not late, f"no later command overtook an acknowledged message on the primary: {late}")


@scene(memory=32)
def import_loses_its_source(bed: Bed) -> None:
    """The import is frozen and its link is cut, while the source renews keys whose old deadlines then pass."""
    source, keys = start_redis(bed.folder, 6400, "source.rdb")(), [f"session{n}" for n in range(1000)]
    source.pipeline([("FUNCTION", "LOAD", LIBRARY), ("XADD", "jobs", 1, "a", 1), ("XGROUP", "CREATE", "jobs", "g", 0)])
    source("XREADGROUP", "GROUP", "g", "worker", "STREAMS", "jobs", ">")
    source("MSET", "mark", 1, "probe", 1)  # the keys that this scene's helpers write in the cluster
    line = bed.command_line("import", "redis://127.0.0.1:6400", f"{ip(3)}:{bed.port}", "--follow")
    importer = subprocess.Popen(**line)
    assert wait_for(lambda: bed.client()("EXISTS", "jobs"), 60)
    source.pipeline([("SET", key, key, "PX", 5000) for key in keys])
    assert source("WAIT", 1, 4000) == 1
    importer.send_signal(signal.SIGSTOP)
    expect("P197", bed.client(0)("EXISTS", *keys) == 1000, "the source's WAIT counts only what the cluster has")
    assert source("CLIENT", "KILL", "TYPE", "replica") == 1
    assert all(source.pipeline([command for key in keys for command in (("EXPIRE", key, 3600), ("INCR", "n"))]))
    change_primary(bed, kill=True)
    time.sleep(8)
    importer.send_signal(signal.SIGCONT)
    wait_for(lambda: importer.poll() is not None or bed.client()("GET", "n") == b"1000", 60)
    importer.terminate()
    said = importer.communicate(timeout=60)[0]
    reads: list[Any] = [("DBSIZE",), ("MGET", "n", *keys), ("PEXPIRETIME", keys[0]), ("XPENDING", "jobs", "g")]
    wrong = [read[0] for read in [*reads, ("FCALL", "f", 0)] if everywhere(bed, *read) != [source(*read)] * 4]
    expect("P197", importer.returncode == 0 and not wrong, f"all is as on the source: {wrong}, {said.splitlines()[-1]}")


@scene(memory=32)
def import_key_by_key(bed: Bed) -> None:
    source = start_redis(bed.folder, 6400, "source.rdb")()
    spot_checks.fill(source, 100_000)
    assert source("ACL", "SETUSER", "default", "-sync", "-psync") == "OK"
    command = ("import", "redis://127.0.0.1:6400", f"{ip(3)}:{bed.port}")
    client = bed.client()
    client("MSET", "k99999", "ours", "own", 1)
    code, said = bed.run(*command)
    expect("P198", code and client("DBSIZE") == 2, f"a key that both have stops it before any write: {said}")
    importer = subprocess.Popen(**bed.command_line(*command, "--replace"))
    assert wait_for(lambda: client("DBSIZE") > 2, 60, 0.001) and importer.poll() is None
    bed.stop([0])
    said = importer.communicate(timeout=120)[0]
    bed.start(0)
    read = ("MGET", *(f"k{n}" for n in range(0, 100_000, 9)))
    held = everywhere(bed, *read) == [source(*read)] * 4 and everywhere(bed, "DBSIZE") == [100_002] * 4
    expect("P198", importer.returncode == 0 and held, f"every key was copied, through a failover: {said}")


@scene(zones="aabc", name_zones=True)
def changed_zones(bed: Bed) -> None:
    """After a rolling restart the first and the last node share a zone, which is then lost with the primary."""
    bed.settings["zones"] = "dbcd"
    for slot in bed.members:
        bed.stop([slot], signal.SIGTERM)
        bed.start(slot)
        bed.primary()
    assert wait_for(lambda: bed.primary() == 0 or bed.cli("switchover", 0, "--to", "n0")[0] == 0, 60)
    assert wait_for(lambda: json.loads(bed.cli("status", bed.primary(), "--json")[1]).get("zone_risk") is None, 30)
    time.sleep(2)  # an old primary turns clients away for 1.5 s
    client, readers, replies = bed.client(), [bed.client(1), bed.client(2)], list[object]()
    assert client.pipeline([("INCR", "count")] * 1000)[-1] == 1000
    with repeating(lambda: replies.extend(reader("GET", "count") for reader in readers)):
        bed.network.split([0, 3], [1, 2])
        expect("P169", bed.access.ask(0, "SET", "alone", 1, timeout=0.3) != "OK", "the new zone saves nothing alone")
        bed.stop([0, 3])
        expect("P169", bed.writer(5), "the other zones take writes within 5 s")
        time.sleep(3)
    errors = [reply for reply in replies if refused(reply)]
    expect("P167", not errors, f"their nodes refused {len(errors)} of {len(replies)} reads: {errors[:1]}")
    bed.network.heal()
    for slot in 0, 3:
        bed.wipe(slot)
        bed.start(slot)
    expect("P169", everywhere(bed, "GET", "count") == [b"1000"] * 4, "no saved write is lost")


@scene(memory=32)
def ten_minutes_of_once(bed: Bed) -> None:
    began, write = time.time(), ("ONCE", os.urandom(64), 1, "ZINCRBY", "scores", 1.5, "ann")
    assert bed.access.connect(0, protocol=3)(*write) == (",", b"1.5")
    for kill in True, False, True, True:
        time.sleep(120)
        change_primary(bed, kill)
    time.sleep(began + 595 - time.time())
    reply = bed.client()(*write)
    expect("P184", reply == b"1.5", f"a repeat in RESP2, {time.time() - began:.0f} s later, got {reply}")


if __name__ == "__main__":
    sys.exit(spot_checks.main())
