#!/usr/bin/env python3
"""Has a released program write a small cluster's data, which the tests of every later release open.

The output has the coordinator's value, four data folders and two archives. Node n3 is a reader. Node n2 was
stopped half way, where one archive was taken. The other followed the log to the end, where the other nodes were
killed. Then a loss was accepted, which leaves a leap in the log that n2 lacks, and they were killed again.
For both points it has reads of every key, with the bytes that the program answered.
"""

import argparse
import contextlib
import hashlib
import itertools
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

Word = bytes | str | int | float
Request = list[Word]

CLIENT_PORT, PEER_PORT = 19000, 19100
YEAR_2100_MS = 4_102_444_800_000
END = b"the end of the replies"
WORDS = ["album", "beach", "caffè", "写真", "dawn", "evening", "fjord", "garden", "harbour", "island"]
# Some look like the store's own keys, or like a prefix that a later format might choose.
ODD_KEYS = [b"", b"\0", b"\xff", b"\xff\x00\x01", b"\xff\x10\x00", b"\xff\xff\xff", b"k" * 5000]
ODD_KEYS += [bytes([first, second]) + b"key" for first in (0, 0xFE, 0xFF) for second in (0, 1, 0xFE, 0xFF)]
# A packed hash, and one whose fields are objects.
TIMED_SIZES = 10, 600
READS: dict[str, Request] = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", 0, -1, "WITHSCORES"],
    "list": ["LRANGE", 0, -1],
    "stream": ["XRANGE", "-", "+"],
}


def encode(requests: list[Request]) -> bytes:
    def bulk(word: Word) -> bytes:
        data = word if isinstance(word, bytes) else str(word).encode()
        return b"$%d\r\n%s\r\n" % (len(data), data)

    return b"".join(b"*%d\r\n%s" % (len(request), b"".join(map(bulk, request))) for request in requests)


def exchange(requests: list[Request]) -> bytes:
    """The primary's replies, up to and with that to a closing ECHO."""
    with socket.create_connection(("127.0.0.1", CLIENT_PORT)) as connection:
        connection.sendall(encode([*requests, ["ECHO", END]]))
        replies = b""
        while not replies.endswith(END + b"\r\n"):
            replies += connection.recv(1 << 20)
    if replies.startswith(b"-") or b"\r\n-ERR" in replies or b"\r\n-TRYAGAIN" in replies:
        raise ConnectionError(f"a request was refused: {replies[:200]!r}")
    return replies


def writes(rng: random.Random) -> Iterator[tuple[str, Request]]:
    """Each write, with the type of its key. Two calls overwrite and delete some of each other's."""

    def text(words: int) -> str:
        return " ".join(rng.choices(WORDS, k=words))

    for key in ODD_KEYS:
        yield "string", ["SET", key, text(3)]
    for _ in range(1500):
        name = f"text:{rng.randrange(2000)}"
        yield "string", ["SET", name, text(rng.randrange(40))]
        yield "string", rng.choice([["DEL", name], ["PEXPIREAT", name, YEAR_2100_MS], ["APPEND", name, "!"]])
    yield "string", ["APPEND", "long", text(30_000)]
    yield "set", ["SADD", "long members", text(12_000)]
    for size in (1, 10, 200, 3000):
        for _ in range(size):
            member, other = rng.randrange(2 * size), rng.randrange(8 * size)
            yield "hash", ["HSET", f"hash:{size}", member, text(2)]
            yield "hash", ["HDEL", f"hash:{size}", other]
            yield "set", ["SADD", f"set:{size}", member]
            yield "set", ["SREM", f"set:{size}", other]
            yield "zset", ["ZADD", f"zset:{size}", rng.randrange(1000) / 8, member]
            yield "zset", ["ZREM", f"zset:{size}", other]
            yield "list", [rng.choice(["LPUSH", "RPUSH"]), f"list:{size}", member]
            yield "stream", ["XADD", f"stream:{size}", "*", "text", text(2), "member", member]
            yield "string", ["PFADD", f"visitors:{size}", member]
            yield "string", ["SETBIT", f"bits:{size}", 100 * other, 1]
    yield "hash", ["PEXPIREAT", "hash:3000", YEAR_2100_MS]
    for size, number in itertools.product(TIMED_SIZES, range(2)):
        yield "hash", ["HSET", f"timed:{size}:{number}", *(word for it in range(size) for word in (it, text(2)))]
        for field in rng.sample(range(size), size // 3):
            yield "hash", ["HPEXPIREAT", f"timed:{size}:{number}", YEAR_2100_MS + field, "FIELDS", 1, field]
        yield "hash", ["PEXPIREAT", f"timed:{size}:1", YEAR_2100_MS + 5]
    # It grows at its end until its tree is tall, and then has a recent node, which some members reach late.
    first = rng.randrange(8000)
    for start in range(first, first + 12_000, 50):
        scores = [*range(start, start + 50), start - rng.randrange(2000) + 0.5]
        yield "zset", ["ZADD", "timeline", *(word for score in scores for word in (score, score))]


def prose(language: int, rng: random.Random) -> str:
    """Languages share no word, so each needs a vocabulary of its own."""
    return " ".join(f"{WORDS[language]}{int(300 ** rng.random())}" for _ in range(40))


def write_coded_texts(language: int, data: Path, keys: dict[Word, str]) -> None:
    rng = random.Random(language)
    # It repeats itself, so that the log stays small.
    sample: list[Request] = [["SET", f"sample:{it}", prose(language, rng)] for it in range(20)]
    keys.update((request[1], "string") for request in sample)

    def is_coded(text: str) -> bool:
        # A record that comes alone is not packed.
        exchange([["SET", "sample:0", text]])
        return subprocess.run(["grep", "-rqaF", text[:100], data / "n0/log"], check=False).returncode == 1

    wait_until(lambda: bool(exchange(sample * 100)) and is_coded(prose(language, rng)))
    for number in range(200):
        string, fields = f"prose:{language}:{number}", f"comment:{language}:{number}"
        exchange([["SET", string, prose(language, rng)], ["HSET", fields, "likes", 1, "text", prose(language, rng)]])
        keys.update({string: "string", fields: "hash"})
    exchange([["HPEXPIREAT", fields, YEAR_2100_MS, "FIELDS", 1, "text"], ["PEXPIREAT", string, YEAR_2100_MS]])


def other_state(seed: int) -> tuple[list[Request], list[Request]]:
    """Writes of all that is no plain key of database 0, and requests that show it and change nothing."""
    script, group = f"return {seed}", f"group:{seed}"
    library = f"#!lua name=lib{seed}\nredis.register_function('f{seed}', function() {script} end)"
    # These are not repeated, since their clients are forgotten once the recording has aged.
    once: list[Request] = [["ONCE", "short", seed, "INCR", "once"], ["ONCE", "long", seed, "GETEX", "long"]]
    changes: list[Request] = [["SCRIPT", "LOAD", script], ["FUNCTION", "LOAD", library], *once]
    changes += [["CONFIG", "SET", "notify-keyspace-events", "Ex"], ["XTRIM", "stream:3000", "MAXLEN", 2500]]
    changes += [["XGROUP", "CREATE", "stream:3000", group, 0]]
    changes += [["XREADGROUP", "GROUP", group, name, "COUNT", 400, "STREAMS", "stream:3000", ">"] for name in "ab"]
    reads: list[Request] = [["EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 0], ["FCALL", f"f{seed}", 0]]
    reads += [["CONFIG", "GET", "notify-keyspace-events"], ["GET", "once"]]
    reads += [["XINFO", "GROUPS", "stream:3000"], ["XPENDING", "stream:3000", group]]
    for database in 1, 2, 3:
        changes += [["SELECT", database], ["SADD", "origins", f"{seed}:{database}"], ["SET", ODD_KEYS[6], database]]
        reads += [["SELECT", database], ["DBSIZE"], ["SMEMBERS", "origins"], ["GET", ODD_KEYS[6]]]
    return [*changes, ["FLUSHDB"], ["SWAPDB", 1, 2]], [*reads, ["SELECT", 0]]


def write_and_record(seed: int, keys: dict[Word, str], stem: Path) -> None:
    write_coded_texts(seed, stem.parent, keys)
    batch = list(writes(random.Random(seed)))
    exchange([request for _, request in batch])
    exchange(other_state(seed)[0])
    keys.update((request[1], kind) for kind, request in batch)
    reads: list[Request] = [["DBSIZE"]]
    for key, kind in keys.items():
        reads += [[READS[kind][0], key, *READS[kind][1:]], ["PEXPIRETIME", key]]
    for size, number in itertools.product(TIMED_SIZES, range(2)):
        reads += [["HPEXPIRETIME", f"timed:{size}:{number}", "FIELDS", size, *range(size)]]
    reads += [["HPEXPIRETIME", f"comment:{seed}:199", "FIELDS", 2, "likes", "text"]]
    reads += [["ZRANK", "timeline", score] for score in range(0, 20_000, 100)]
    save(reads, stem)
    save([read for past in range(seed) for read in other_state(past + 1)[1]], stem.with_name(f"{stem.name}-primary"))


def save(reads: list[Request], stem: Path) -> None:
    stem.with_suffix(".requests").write_bytes(encode([*reads, ["ECHO", END]]))
    stem.with_suffix(".replies").write_bytes(exchange(reads))


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster did not get there")
        time.sleep(0.2)


def record(program: Path, data: Path) -> None:
    coordinator = ["--coordinator", f"file://{data}/coordinator"]
    first, members = f"127.0.0.1:{CLIENT_PORT}", [f"n{i}=127.0.0.1:{PEER_PORT + i}" for i in range(4)]
    processes: list[subprocess.Popen[bytes]] = []

    def succeeds(*words: Path | str) -> bool:
        return subprocess.run([program, *words], check=False).returncode == 0

    def start(*numbers: int) -> None:
        for i in numbers:
            ports = f"--listen 127.0.0.1:{CLIENT_PORT + i} --peer-listen 127.0.0.1:{PEER_PORT + i}"
            options = f"--name n{i} --dir {data}/n{i} --memory 256MiB {ports}"
            processes.append(subprocess.Popen([program, "node", *coordinator, *options.split()]))

    def kill_all() -> None:
        for process in processes:
            process.kill()
        while processes:
            processes.pop().wait()

    assert succeeds("init", *coordinator, "--members", ",".join(members[:3]))
    try:
        start(0, 1, 2)
        wait_until(lambda: succeeds("verify", first))
        assert succeeds("member", "add", first, members[3], "--reader")
        start(3)
        wait_until(lambda: succeeds("verify", first))
        keys: dict[Word, str] = {}
        write_and_record(1, keys, data / "archived")
        assert succeeds("backup", first, data / "archive")
        processes[2].terminate()
        processes[2].wait()
        follow: list[Path | str] = [program, "backup", first, data / "followed", "--follow"]
        processes.append(follower := subprocess.Popen(follow, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        assert any(b"Following the log" in line for line in follower.stdout or ())
        write_and_record(2, keys, data / "final")
        # It fetches twice a second.
        time.sleep(3)
        follower.terminate()
        assert follower.wait() == 0
        kill_all()

        # A copy of a killed node's folder counts as having lost data.
        for name in "n0", "n1":
            subprocess.run(["cp", "-a", (data / name).rename(data / "original"), data / name], check=True)
            shutil.rmtree(data / "original")
        start(0, 1, 3)
        wait_until(lambda: succeeds("accept-loss", first, "--yes"))
        wait_until(has_leapt)
    finally:
        kill_all()


def has_leapt() -> bool:
    with contextlib.suppress(ConnectionError):
        return bool(exchange([["AT", 10**14, 100, "DBSIZE"]]))
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the released abreast")
    parser.add_argument("output", type=Path, help="crates/abreast/tests/releases/VERSION.tar.xz")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder)
        record(options.program, data)
        # These hold only space for later use.
        for spare in [*data.glob("n*/reserve"), *data.glob("n*/log/*.spare")]:
            spare.unlink()
        for scratch in data.glob("n*/scratch"):
            shutil.rmtree(scratch)
        for segment in data.glob("n*/log/*"):
            subprocess.run(["fallocate", "--dig-holes", segment], check=True)
        subprocess.run(["tar", "--sparse", "-Ixz -9", "-cf", options.output.resolve(), "-C", data, "."], check=True)


if __name__ == "__main__":
    main()
