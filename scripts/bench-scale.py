#!/usr/bin/env python3
"""Loads billions of small objects into a cluster, and measures it at that size.

  bench-scale.py load HOST:PORT OBJECTS [--start OBJECTS]   loads up to that many
  bench-scale.py write HOST:PORT OBJECTS                    likes albums picked from all of them
  bench-scale.py read HOST:PORT OBJECTS                     reads them
  bench-scale.py wait HOST:PORT OBJECTS                     times how soon a node serves the last

An album is 500 objects: 10 strings, a set of 49 likes and a list of 439 ratings, with their two
headers. Albums are picked uniformly, which is the worst case for a cache. Every reply is checked.
It needs only Python 3, and does not sign in.
"""

import argparse
import multiprocessing
import random
import socket
import time

PICTURES, LIKES, RATINGS = 10, 49, 439
OBJECTS_AN_ALBUM = PICTURES + (LIKES + 1) + (RATINGS + 1)
USERS = 40_000_000
RATING_ARGS = [b"$1\r\n%d\r\n" % random.randint(1, 5) for _ in range(1 << 16)]


def bulk(value):
    return b"$%d\r\n%s\r\n" % (len(value), value)


def command(*args):
    return b"*%d\r\n" % len(args) + b"".join(map(bulk, args))


def picture(album, index):
    """Its key and its value."""
    return b"picture:%d:%d" % (album, index), b"IMG_%04d.jpg" % ((album * 31 + index) % 10_000)


def liker(album, index):
    return b"%d" % ((album * LIKES + index) * 2_654_435_761 % USERS)


# Each of these three returns some requests, and exactly the replies that they must get.


def new_album(album):
    pictures = [part for index in range(PICTURES) for part in picture(album, index)]
    likes = [liker(album, index) for index in range(LIKES)]
    first = random.randrange(len(RATING_ARGS) - RATINGS)
    requests = [
        command(b"MSET", *pictures),
        command(b"SADD", b"album:%d:likes" % album, *likes),
        b"*%d\r\n" % (2 + RATINGS) + bulk(b"RPUSH") + bulk(b"album:%d:ratings" % album),
        *RATING_ARGS[first : first + RATINGS],
    ]
    return b"".join(requests), b"+OK\r\n:%d\r\n:%d\r\n" % (LIKES, RATINGS)


def write(album):
    like = command(b"SADD", b"album:%d:likes" % album, b"%x" % random.getrandbits(60))
    edit = command(b"SET", *picture(album, random.randrange(PICTURES)))
    replies = b"+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:1\r\n+OK\r\n"
    return command(b"MULTI") + like + edit + command(b"EXEC"), replies


def read(album):
    if random.getrandbits(1):
        key, value = picture(album, random.randrange(PICTURES))
        return command(b"GET", key), bulk(value)
    user = liker(album, random.randrange(LIKES))
    return command(b"SISMEMBER", b"album:%d:likes" % album, user), b":1\r\n"


class Connection:
    """Has one batch of requests under way at a time."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.expected = b""

    def send(self, batch):
        self.finish()
        requests, replies = zip(*batch)
        self.socket.sendall(b"".join(requests))
        self.expected = b"".join(replies)

    def finish(self):
        while self.expected:
            got = self.socket.recv(len(self.expected))
            if not got or not self.expected.startswith(got):
                raise ConnectionError(f"expected {self.expected[:200]}, got {got[:200]}")
            self.expected = self.expected[len(got) :]


def batches(options, process):
    albums = options.objects // OBJECTS_AN_ALBUM
    if options.mode == "load":
        mine = range(options.start // OBJECTS_AN_ALBUM + process, albums, options.processes)
        for at in range(0, len(mine), 16):
            yield [new_album(album) for album in mine[at : at + 16]]
    else:
        make, end = write if options.mode == "write" else read, time.monotonic() + options.seconds
        while time.monotonic() < end:
            yield [make(random.randrange(albums)) for _ in range(options.pipeline)]


def run(options, process):
    """One process's share. Returns how many things it did."""
    random.seed()
    connections = [Connection(options.address) for _ in range(options.connections)]
    done = 0
    for turn, batch in enumerate(batches(options, process)):
        connections[turn % len(connections)].send(batch)
        done += len(batch)
    for connection in connections:
        connection.finish()
    return done


def wait(options):
    while True:
        try:
            connection = Connection(options.address)
            connection.send([read(options.objects // OBJECTS_AN_ALBUM - 1)])
            return connection.finish()
        except OSError:
            time.sleep(0.02)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["load", "write", "read", "wait"])
    parser.add_argument("address")
    parser.add_argument("objects", type=int)
    parser.add_argument("--start", type=int, default=0, help="how many are loaded already")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--connections", type=int, default=8, help="for each process")
    parser.add_argument("--pipeline", type=int, default=64)
    options = parser.parse_args()

    began = time.monotonic()
    if options.mode == "wait":
        wait(options)
        return print(f"served after {time.monotonic() - began:.1f} s")
    with multiprocessing.Pool(options.processes) as pool:
        done = sum(pool.starmap(run, [(options, index) for index in range(options.processes)]))
    took = time.monotonic() - began
    count, unit = (done * OBJECTS_AN_ALBUM, "object") if options.mode == "load" else (done, options.mode)
    print(f"{count:,} {unit}s in {took:.1f} s: {count / took:,.0f} a second")


if __name__ == "__main__":
    main()
