# case: B458 mended
"""Two servers are imported at random among clients' writes, flushes, kills and second runs.

usage: random_imports.py ABREAST [FIRST_SEED COUNT]

Three rules must hold, for keys and for libraries:
- An import that exits with 0 has made an exact copy, but for what it says that others have written since.
- What a client wrote, or a finished import copied, stays, unless a source with --replace has used its name,
  or it was written over a part of an unfinished copy.
- An import exits with 0 if nobody else has used its names or flushed its databases, and its source has not flushed.
"""

import random
import sys
from typing import Any

from moving_rig import REDIS_PORT, Import, Redis, new_cluster, verdict, wait_for

LIBRARIES = -1  # Stands for a database's number.
Name = tuple[int, str]

_, cluster = new_cluster(n=2)
servers = [Redis(port=REDIS_PORT + number) for number in range(2)]


def contents(server: Any) -> dict[Name, list[bytes]]:
    found = {(LIBRARIES, it[1].decode()): [it[-1].split(b"--")[1]] for it in server("FUNCTION", "LIST", "WITHCODE")}
    read = "local all = {} for i, k in ipairs(redis.call('KEYS', '*')) do"
    read += " all[i] = {k, redis.call('LRANGE', k, 0, -1)} end return all"
    for database in range(3):
        _, lists = server.pipe([["SELECT", database], ["EVAL", read, 0]])
        found.update({(database, name.decode()): elements for name, elements in lists})
    return found


def described(name: Name) -> str:
    return f'the library "{name[1]}"' if name[0] == LIBRARIES else f'"{name[1]}" in database {name[0]}'


class Writer:
    def __init__(self, tag: str, server: Any) -> None:
        self.tag, self.server = tag, server
        self.used: set[Name] = set()


class Source(Writer):
    running: Import | None = None
    replaces = is_excused = is_done = was_cut_over = False


class Scene:
    def __init__(self, seed: int) -> None:
        self.seed, self.draw, self.steps = seed, random.Random(seed), list[str]()
        self.sharing, self.flushing = self.draw.choice([0, 0.15, 0.5]), self.draw.choice([0, 0, 0.1])
        self.client, self.sources = Writer("c", cluster), [Source("a", servers[0]), Source("b", servers[1])]
        self.overwritten: set[Name] = set()
        self.kept: dict[Name, list[bytes]] = {}
        for writer in self.client, *self.sources:
            writer.server.pipe([["FLUSHALL"], ["FUNCTION", "FLUSH"]])

    def require(self, holds: object, complaint: str) -> None:
        if not holds:
            print(*self.steps, sep="\n")
            verdict(True, f"seed {self.seed}: {complaint}")

    def write(self, writer: Writer) -> set[Name]:
        """Returns the names that its command had."""
        draw = self.draw
        name, other = (("x" if draw.random() < self.sharing else writer.tag) + draw.choice("01") for _ in range(2))
        (here, there), value = draw.sample(range(3), 2), f"{writer.tag}{len(self.steps)}"
        library = f"#!lua name={name}\nredis.register_function('{name}', function() end) --{value}"
        choices: list[tuple[list[Any], set[Name]]] = [
            *[(["RPUSH", name, value], {(here, name)})] * 6,
            (["DEL", name], {(here, name)}),
            (["RENAME", name, other], {(here, name), (here, other)}),
            (["MOVE", name, there], {(here, name), (there, name)}),
            (["COPY", name, other, "DB", there, "REPLACE"], {(here, name), (there, other)}),
            (["FUNCTION", "LOAD", "REPLACE", library], {(LIBRARIES, name)}),
            (["FUNCTION", "DELETE", name], {(LIBRARIES, name)}),
        ]
        command, names = draw.choice(choices)
        if draw.random() < self.flushing:
            flushes: list[list[Any]] = [["FLUSHDB"], ["SWAPDB", here, there], ["FLUSHALL"], ["FUNCTION", "FLUSH"]]
            command, names = draw.choice(flushes), set()
            for source in self.sources:
                source.is_excused |= writer in (source, self.client)
        self.steps.append(f"{writer.tag}: {command} in {here}")
        writer.server.pipe([["SELECT", here], command])
        writer.used |= names
        return names

    def write_as_client(self) -> None:
        self.settle()
        before, names, after = contents(cluster), self.write(self.client), contents(cluster)
        self.note_overwritten(before, after)
        self.kept = {name: value for name, value in self.kept.items() if after.get(name) == value}
        self.kept |= {name: after[name] for name in names if after.get(name, before.get(name)) != before.get(name)}
        for source in self.sources:
            source.is_excused |= source.was_cut_over

    def note_overwritten(self, before: dict[Name, list[bytes]], after: dict[Name, list[bytes]]) -> None:
        self.overwritten |= {name for name in before.keys() - self.kept.keys() if after.get(name) != before[name]}

    def settle(self) -> None:
        """Waits until the imports have applied all that they will, and checks what has to stay."""
        for source in self.sources:
            source.server("PUBLISH", "barrier", 1)
            while source.running and not source.running.has_ended() and not source.server("WAIT", 1, 20):
                pass
        found, replaced = contents(cluster), {name for it in self.sources if it.replaces for name in it.used}
        lost = {name for name, value in self.kept.items() if found.get(name) != value} - replaced - self.overwritten
        self.require(not lost, f"an import has changed {lost}")

    def start(self, source: Source, follows: bool) -> None:
        self.kill(source)
        options = ["--follow"] * follows + ["--replace"] * source.replaces
        self.steps.append(f"{source.tag}: import {options}")
        source.running = importer = Import(source.server.url, *options)
        if not importer.follows():
            self.judge(source, importer)
        source.was_cut_over = False

    def kill(self, source: Source) -> None:
        if source.running:
            self.steps.append(f"{source.tag}: kill")
            source.running.kill()
            source.running = None
            wait_for(lambda: b"connected_slaves:0" in source.server("INFO", "replication"))

    def cut_over(self, source: Source) -> None:
        if source.running:
            source.running.cut_over()
            self.judge(source, source.running)
            source.was_cut_over = True

    def judge(self, source: Source, importer: Import) -> None:
        code, source.running = importer.wait(), None
        self.steps.append(f"{source.tag}: exit {code}: {importer.output}")
        self.settle()
        others = [it for it in (self.client, *self.sources) if it is not source]
        if code:
            self.require(source.is_excused or any(it.used & source.used for it in others), "an import was refused")
            return
        theirs, ours = contents(source.server), contents(cluster)
        wrong = {name for name in theirs if ours.get(name) != theirs[name]}
        wrong -= {name for it in others for name in it.used if f"written {described(name)} since" in importer.output}
        if not source.is_excused:
            extra = {name for name in ours.keys() - theirs.keys() if ours[name][0].startswith(source.tag.encode())}
            wrong |= extra.difference(*(it.used for it in others))
        self.require(not wrong, f"exit 0, but the source has {theirs}, and the cluster {ours}")

    def play(self) -> None:
        draw = self.draw
        for source in self.sources:
            source.replaces = draw.random() < 0.3
        for _ in range(40):
            source, chance = draw.choice(self.sources), draw.random()
            if chance < 0.2:
                self.write_as_client()
            elif source.is_done:
                pass
            elif chance < 0.75:
                self.write(source)
            elif chance < 0.8:
                self.kill(source)
            else:
                self.settle()
                if chance < 0.93:
                    self.start(source, follows=True)
                elif chance < 0.97:
                    self.cut_over(source)
                elif not any(step.startswith(f"{source.tag}: exit") for step in self.steps):
                    self.finish_plainly(source)
        for source in self.sources:
            self.settle()
            if not source.is_done and not source.running:
                self.start(source, follows=True)
            self.cut_over(source)

    def finish_plainly(self, source: Source) -> None:
        """It may name what a killed follower has left."""
        source.is_excused |= any(step.startswith(f"{source.tag}: import") for step in self.steps)
        self.kill(source)
        before = contents(cluster)
        self.start(source, follows=False)
        found, source.is_done = contents(cluster), True
        self.note_overwritten(before, found)
        self.kept |= {name: value for name, value in contents(source.server).items() if found.get(name) == value}


first, count = map(int, sys.argv[2:4]) if sys.argv[3:] else (0, 25)
for seed in range(first, first + count):
    Scene(seed).play()
verdict(False, f"the rules held for {count} seeds")
