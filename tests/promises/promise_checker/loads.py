"""Loads that only last as long as one fault."""

import contextlib
import itertools
import multiprocessing
import os
import re
import time

from .testbed import SPARE_MACHINE
from .wire import Error, encode, plain

HOT_RATE, HOT_GROUP = 50_000, 500
PAIRS = [word for n in range(3000) for word in (n, n)]
# For each shape of hot key: what makes it, and its nth write.
HOT = {
    "counter": (["HSET", "hot", *PAIRS], lambda n: ["HINCRBY", "hot", "likes", 1]),
    "score": (["ZADD", "hot", *PAIRS], lambda n: ["ZINCRBY", "hot", 1, "album"]),
    "stack": (["RPUSH", "hot", *PAIRS], lambda n: ["LPOP", "hot"] if n % 2 else ["LPUSH", "hot", "x" * 100]),
    "recreated": (["SADD", "hot", 0], lambda n: ["DEL", "hot"] if n % 2 else ["SADD", "hot", *range(9)]),
}


def write_hot_key(access, node, shape):
    first, nth = HOT[shape]
    group, began = b"".join(encode(nth(n)) for n in range(HOT_GROUP)), time.time()
    with contextlib.suppress(OSError):
        connection = access.connect(node, "writer", timeout=60)
        connection.pipeline([["DEL", "hot"], first])
        for done in itertools.count(HOT_GROUP, HOT_GROUP):
            connection.sock.sendall(group)
            for _ in range(HOT_GROUP):
                connection.read()
            time.sleep(max(0, began + done / HOT_RATE - time.time()))


@contextlib.contextmanager
def hot_key(access, node, shape):
    writer = multiprocessing.get_context("spawn").Process(target=write_hot_key, args=(access, node, shape))
    writer.start()
    try:
        yield
    finally:
        writer.kill()
        writer.join()


class MarkedValues:
    """Random values, which are stored as they are. Each has a mark in its middle, by which it is found in a node's files."""

    SIZES, CHUNK = (300, 2000, 10_000, 100_000) * 8, 1 << 24

    def __init__(self, access, random):
        self.access, self.mark = access, random.randbytes(12)
        self.values = {f"marked:{n}": random.randbytes(size) + self.mark + bytes([n]) + random.randbytes(size) for n, size in enumerate(self.SIZES)}

    def write(self, node):
        return self.access.ask(node, "MSET", *itertools.chain(*self.values.items()), timeout=5) == "OK"

    def damage(self, paths):
        """Changes a byte of each mark in those files, and returns the number of values that were hit."""
        pattern, struck = re.compile(re.escape(self.mark) + b"(.)", re.DOTALL), set()
        for path in filter(os.path.isfile, paths):
            with open(path, "r+b") as file:
                for start in range(0, os.path.getsize(path), self.CHUNK):
                    for found in pattern.finditer(os.pread(file.fileno(), self.CHUNK + len(self.mark), start)):
                        os.pwrite(file.fileno(), bytes([self.mark[0] ^ 0x55]), start + found.start())
                        struck.add(found[1])
        return len(struck)

    def compare(self, node):
        """For each value, whether the node gives it as it was written. None if the node refuses, or does not answer."""
        replies = self.access.ask(node, "MGET", *self.values, timeout=5)
        return [reply == value for reply, value in zip(replies, self.values.values())] if isinstance(replies, list) else None


class Queue:
    """A list of numbered elements."""

    LENGTH, BATCH, PATIENCE = 100_000, 500, 90

    def __init__(self, access, random):
        self.access, self.random, self.key = access, random, f"queue:{time.time()}"

    def fill(self, node):
        self.began = time.time()
        with contextlib.suppress(OSError), contextlib.closing(self.access.connect(node, "writer", timeout=20)) as connection:
            for start in range(0, self.LENGTH, self.BATCH):
                elements = [b"%08d" % n + self.random.randbytes(1000) for n in range(start, start + self.BATCH)]
                if connection("RPUSH", self.key, *elements) != start + self.BATCH:
                    return False
            return True

    def drain(self):
        """`pops` has, for each LPOP that may have taken effect, the numbers that it gave as [first, last], or else a word."""
        pops, end = [], time.time() + self.PATIENCE
        while pops[-1:] != ["empty"] and time.time() < end:
            time.sleep(0.05)
            if (node := self.access.named_primary(self.random.randrange(SPARE_MACHINE))) is not None:
                with contextlib.suppress(OSError), contextlib.closing(self.access.connect(node, "writer", timeout=20)) as connection:
                    while self.pop(connection, pops):
                        pass
        return dict(sent=self.began, length=self.LENGTH, batch=self.BATCH, pops=pops)

    def pop(self, connection, pops):
        pops.append("unknown")
        reply = plain(connection("LPOP", self.key, self.BATCH))
        if isinstance(reply, Error):
            if reply.word != "UNCERTAIN":
                pops.pop()
        elif reply is None:
            pops[-1] = "empty"
        else:
            numbers = [int(element[:8]) for element in reply]
            whole = numbers == list(range(numbers[0], numbers[0] + self.BATCH))
            pops[-1] = [numbers[0], numbers[-1]] if whole else "jumbled"
        return isinstance(reply, list)
