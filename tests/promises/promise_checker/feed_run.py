"""One run with writers under ONCE, consumers of the feed and a follower. It ends with a FLUSHALL, and with restores."""

import contextlib
import datetime
import functools
import multiprocessing
import re
import signal
import subprocess
import time
from pathlib import Path

from . import mixed_run
from .feed_clients import TEXTS, Answered, Command, FeedClient, feed_process, read_everything
from .run import RECOVERY_SECONDS
from .testbed import SPARE_MACHINE, SceneFailed, ip, wait_for

FAULTS = [*mixed_run.FAULTS, "kill_follower"]
LONGEST_SHORT_DEADLINE = 4


class FeedRun(mixed_run.MixedRun):
    def perform(self) -> None:
        self.moments: list[float] = []
        self.client = FeedClient("operator", self.note, self.bed.access, self.settings)
        self.archive, self.follower_log = f"{self.folder}/archive", Path(f"{self.folder}/follower.txt")
        self.catch_up()
        self.fill(range(TEXTS // 2))
        self.start_follower()
        self.fill(range(TEXTS // 2, TEXTS))
        if not wait_for(lambda: "Following the log" in self.follower_log.read_text(), 120):
            raise SceneFailed(f"the follower did not begin: {self.follower_log.read_text()}")
        roles = {"writer": 4, "consumer": 2, "reader": self.settings["nodes"]}
        shared = (self.folder, self.bed.access, self.settings, self.stop)
        workers = [
            multiprocessing.Process(target=feed_process, args=(role, number, *shared))
            for role, count in roles.items()
            for number in range(count)
        ]
        self.record(workers)

    def write(self, *commands: Command) -> None:
        client = self.client
        client.highest += 1
        client.begin("block", [["INCR", f"l:write:operator/{client.highest}"], *commands])
        client.repeat(lambda _: client.finish(), None, Answered(client))

    def fill(self, numbers: range) -> None:
        for start in numbers[::1000]:
            self.write(*(["SET", f"l:text:{n}", self.client.draw.text()] for n in range(start, start + 1000)))

    def catch_up(self) -> int:
        """Reads all that each node has of the feed since the last call, and returns where it ends."""

        def read(slot: int) -> list[int]:
            with contextlib.suppress(OSError), client.connect(slot, 30):
                after, end, client.first = client.after, client.connection("CHANGES", "$"), 0
                while isinstance(end, list) and not client.refused:
                    if (after := client.changes(after, "l:*")) >= end[0] and not client.refused:
                        return [after]
                    if client.first > after + 1:
                        after, client.refused = client.first - 1, False
            return []

        client = self.client
        ends = [wait_for(functools.partial(read, slot), RECOVERY_SECONDS) for slot in self.bed.members]
        if not all(ends):
            self.note("broken", promise="recovers", text=f"not every node gives its feed: {ends}")
        client.after = max(end[0] for end in ends if end)
        return client.after

    def start_follower(self) -> None:
        address = f"{ip(self.random.choice(self.bed.members))}:{self.bed.port}"
        with self.follower_log.open("a") as log:
            line = self.bed.command_line("backup", address, self.archive, "--follow")
            self.follower = subprocess.Popen(**{**line, "stdout": log})

    def stop_follower(self, how: signal.Signals) -> None:
        ended_early = self.follower.poll() is not None
        self.follower.send_signal(how)
        if self.follower.wait(120) not in (0, -signal.SIGKILL) or ended_early:
            self.note("broken", promise="follower", text=self.follower_log.read_text()[-1000:])

    def before_pause(self) -> None:
        self.catch_up()  # before later faults have emptied every disk that has those records

    def before_fault(self) -> None:
        self.moments.append(time.time() + self.random.uniform(0, 1.5))

    def kill_follower(self) -> None:
        """It misses a failover, and may then be given the dead node's address."""
        self.stop_follower(signal.SIGKILL)
        self.bed.stop([self.primary])
        time.sleep(2)
        self.start_follower()

    def upgrade(self) -> None:
        """To the next release one node at a time, back, and forth again for good. The follower goes first."""
        old, new = self.bed.binary, self.settings["next"]
        if old == new:  # an earlier round has done it
            return
        began = time.time()
        self.stop_follower(signal.SIGTERM)
        self.bed.binary = new
        self.start_follower()
        for self.bed.binary in new, old, new:
            for done, slot in enumerate(sorted(self.bed.members, key=lambda slot: slot == self.primary)):
                if done and self.bed.binary == new and self.bed.cli("finish-upgrade", self.primary)[0] == 0:
                    self.note("broken", promise="upgrade", text=f"it was finished while n{slot} ran the old release")
                self.bed.stop([slot], signal.SIGTERM)
                if not (settled := self.settle("a restart with another release")):
                    return
            self.primary = settled[0]
        code, text = self.bed.cli("finish-upgrade", self.primary)
        if code != 0:
            self.note("broken", promise="upgrade", text=text)
        self.note("upgraded", sent=began)
        self.bed.stop([slot], signal.SIGTERM)
        self.bed.binary = old
        self.bed.start(slot)
        if not wait_for(self.bed.nodes[slot].poll, 30):
            self.note("broken", promise="upgrade", text="the old release starts after the upgrade was finished")
        self.bed.stop([slot], excused=[slot])
        self.bed.binary = new

    def read_back(self) -> None:
        """Once the short deadlines have passed, nothing changes, so every node must show the same."""
        time.sleep(LONGEST_SHORT_DEADLINE + 2)
        self.verify()
        position = self.catch_up()
        for slot in self.bed.members:
            self.dump("final", slot, None, position=position)
        self.write(["FLUSHALL"])
        self.client.unanswered = list(self.client.writes)[-3:]
        self.client.repeat(lambda _: self.client.finish(), None, Answered(self.client))
        self.write()
        self.catch_up()
        self.stop_follower(signal.SIGTERM)
        self.bed.stop(list(self.bed.nodes))
        self.try_archive(position)

    def try_archive(self, position: int) -> None:
        self.settings["name_zones"] = False  # a restored cluster is on one machine
        result = subprocess.run(**self.bed.command_line("check-backup", self.archive))
        if result.returncode or not (covered := re.search(r"covers positions (\d+) to (\d+)", result.stdout)):
            self.note("broken", promise="follower", text=result.stdout)
            return
        first, last = map(int, covered.groups())
        flushes = [int(found) for found in re.findall(r"Record (\d+), .* flushes", result.stdout)]
        self.note("covered", first=first, last=last, flushes=flushes)
        for until in first - 1, last + 1, None, self.random.randint(first, position), *(n - 1 for n in flushes):
            self.restore_until(until, start=True)
        for moment in self.random.sample(self.moments, min(len(self.moments), 6)):
            self.restore_until(round(moment, 3), start=False)

    def dump(self, event: str, slot: int, port: int | None, **fields: object) -> None:
        def read() -> bool:
            with contextlib.suppress(OSError):
                sent, connection = time.time(), self.bed.access.connect(slot, timeout=60, port=port)
                with contextlib.closing(connection):
                    self.note(event, node=slot, sent=sent, state=read_everything(connection), **fields)
                return True
            return False

        if not wait_for(read, RECOVERY_SECONDS):
            self.note("broken", promise="recovers", text=f"{event}: n{slot} could not be read back: {fields}")

    def restore_until(self, until: float | None, start: bool) -> None:
        """`until` is a position or, as a float, a time. With `start`, the restored cluster is read back whole."""
        options = ["--memory", f"{max(64, self.settings['memory'])}MiB"]
        if isinstance(until, float):
            options += ["--until", datetime.datetime.fromtimestamp(until, datetime.timezone.utc).isoformat()]
        elif until is not None:
            options += ["--until", str(until)]
        result = self.run_restore(self.archive, *options)
        position = None if result.returncode else int(re.findall(r"(?m)^position (\d+):", result.stdout)[-1])
        self.note("restore", until=until, position=position, text=result.stdout)
        if start and position is not None:
            with self.restored_cluster() as port:
                self.dump("restored", SPARE_MACHINE, port, position=position)
