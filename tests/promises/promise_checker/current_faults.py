"""A cluster with readers, and the faults that aim at leases, readers, regions and admission control."""

import contextlib
import json
import os
import secrets
import signal
import threading
import time
from collections.abc import Callable
from typing import Any

from .current_clients import CLUSTER_PORT
from .faults import Faults
from .testbed import SceneFailed, Testbed, ip, shell, wait_for
from .wire import Error, encode

OLDER = ["kill_primary", "restart_primary_at_once", "freeze", "stutter", "isolate", "cut_one_way", "storm"]
OLDER += ["kill_all", "switchover", "sigterm", "rebuild", "empty_disk"]
LEASES = ["kill_in_brief_lease", "seem_dead", "stall", "lapse", "no_primary"]
FAULTS = [*OLDER, *LEASES, "lose_zone", "lose_readers", "freeze_reader", "sick_primary", "bulk_load"]
FAULTS += ["archive_at_rebuild"]
REGION_FAULTS = ["kill_primary", "seem_dead", "lose_readers", "stall_relay", "move", "interrupted_move"]
BRIEF_LEASE_SECONDS = 2.5  # the calm after which the term is the brief one


class ReaderBed(Testbed):
    """`members` are the voters."""

    readers: list[int] = []  # noqa: RUF012

    def secure(self) -> None:
        super().secure()  # type: ignore[no-untyped-call]
        self.access.passwords["current"] = password = secrets.token_hex(12)
        self.env["ABREAST_USERS"] += f"\ncurrent read-write {password} reads=current"

    def more_options(self, slot: int, port: int) -> list[str]:
        region = ["--region", self.settings["regions"][slot]] if self.settings.get("regions") else []
        return [*region, "--cluster-listen", f"{ip(slot)}:{port + CLUSTER_PORT}"] if port == self.port else []

    def add_readers(self, slots: list[int]) -> None:
        for slot in slots:
            code, text = self.cli("member add", 0, self.member(slot), "--reader")
            if code != 0:
                raise SceneFailed(text)
        self.readers = slots

    def start_missing(self) -> None:
        super().start_missing()  # type: ignore[no-untyped-call]
        for slot in self.readers:
            if slot not in self.nodes:
                self.start(slot)

    def settled(self) -> Any:
        everyone = self.members + self.readers
        named = {self.access.named_primary(slot) for slot in everyone}
        if len(named) != 1 or (primary := named.pop()) not in self.members:
            return None
        code, text = self.cli("status", primary, "--json", timeout=5)
        status = json.loads(text) if code == 0 else {"members": []}
        counted = {m["name"] for m in status["members"] if m["in_sync_set"] and m["role"] in ("primary", "backup")}
        if counted != {f"n{slot}" for slot in self.members} or status.get("zone_risk"):
            return None
        return [primary] if all(self.access.ask(slot, "EXISTS", "nothing") == 0 for slot in everyone) else None


class CurrentFaults(Faults):
    def __init__(self, bed: ReaderBed, random: Any, take_archive: Callable[[int], None]) -> None:
        super().__init__(bed, random, take_archive)  # type: ignore[no-untyped-call]
        self.were_sick: set[int] = set()

    def pause(self, slots: list[int], seconds: float) -> float:
        """Returns when it began."""
        began = time.time()
        for slot in slots:
            self.bed.signal(slot, signal.SIGSTOP)
        time.sleep(seconds)
        for slot in slots:
            self.bed.signal(slot, signal.SIGCONT)
        return began

    # Leases

    def kill_in_brief_lease(self) -> None:
        time.sleep(BRIEF_LEASE_SECONDS)
        began = time.time()
        self.lose(self.primary)
        self.hold(2, 3)
        self.note("no_primary", sent=began, nodes=self.backups, killed=True)

    def seem_dead(self) -> None:
        """The others' connections to the primary close, as if it had died. It hears nothing, and keeps its clients."""
        time.sleep(BRIEF_LEASE_SECONDS)
        others = self.backups + self.bed.readers
        killers = [[*self.net.inside(slot), "ss", "--kill", "--tcp", "dst", ip(self.primary)] for slot in others]
        # One rule cuts every link at once, so that the primary's lease is still running at the reset.
        peers = ",".join(map(ip, others))
        rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; ip saddr {{{peers}}} drop; }};"
        rules += f" chain out {{ type filter hook output priority 0; ip daddr {{{peers}}} drop; }}; }}"
        shell(*self.net.inside(self.primary), "nft", rules)
        threads = [threading.Thread(target=shell, args=killer) for killer in killers]
        for thread in threads:
            thread.start()
        self.expect(writes=True)
        self.hold(2, 3)
        self.end_expectation()
        shell(*self.net.inside(self.primary), "nft", "delete table ip cut")

    def stall(self) -> None:
        """The primary, or every backup, stops for longer than a brief lease, and for less than a full one."""
        for slots in [self.primary], self.backups:
            time.sleep(BRIEF_LEASE_SECONDS)
            primary = self.bed.access.named_primary(self.primary)
            began = self.pause(slots, self.random.uniform(0.18, 0.28))
            length = time.time() - began
            time.sleep(0.5)
            self.note("stall", sent=began, length=length, primary=primary)

    def lapse(self) -> None:
        """The lease lapses for about as long as writes wait for it, and the primary may lose its role meanwhile."""
        for _ in range(2):
            time.sleep(BRIEF_LEASE_SECONDS)
            if self.random.random() < 0.5:
                self.pause(self.backups, self.random.uniform(0.45, 2.2))
            else:
                self.net.split([self.primary], self.backups)
                self.hold(0.3, 2.2)
                self.net.heal()

    def no_primary(self) -> None:
        """With two voters frozen, nobody can be elected."""
        began = self.pause([self.primary, self.backups[0]], 5)
        self.note("no_primary", sent=began, nodes=self.backups[1:], killed=False)

    # Zones, readers and regions

    def lose_zone(self) -> None:
        zones = self.bed.settings["zones"]
        lost = [slot for slot in self.bed.members + self.bed.readers if zones[slot] == zones[self.primary]]
        self.bed.stop(lost)
        self.expect(writes=True)
        for slot in lost:
            self.bed.wipe(slot)
        self.hold(3, 4)

    def lose_readers(self) -> None:
        self.bed.stop([*self.bed.readers, self.primary])
        self.expect(writes=True)
        self.hold(5.5, 6)

    def freeze_reader(self) -> None:
        """Every voter's Sentinel must announce that it has gone, and then that it is back."""
        time.sleep(1)  # for the news of an earlier fault
        listeners = {slot: self.bed.access.connect(slot, timeout=30) for slot in self.bed.members}
        for listener in listeners.values():
            listener("SUBSCRIBE", "+sdown", "-sdown")
        self.expect(writes=True)
        self.pause(self.bed.readers, 6)
        self.end_expectation()
        for slot, listener in listeners.items():
            heard: list[str] = []
            with contextlib.suppress(OSError), contextlib.closing(listener):
                while "-sdown" not in heard:
                    kind, channel, about = listener.read()
                    heard += [channel.decode()] * (kind == b"message" and ip(self.bed.readers[0]).encode() in about)
            self.note("announced", node=slot, heard=heard)

    def stall_relay(self) -> None:
        """Each of the far readers is frozen in turn, so one of them is the relay."""
        for slot in self.bed.readers:
            self.expect(writes=True)
            began = self.pause([slot], 5)
            self.note("serves", sent=began + 3, nodes=[other for other in self.bed.readers if other != slot])
            wait_for(self.bed.settled, 60)

    def move(self, interrupted: bool = False) -> None:
        bed = self.bed
        region, asked = bed.settings["regions"][bed.readers[0]], self.random.choice(self.backups)
        self.note("roles", voters=bed.members + bed.readers)
        if interrupted:
            killer = threading.Timer(self.random.uniform(0, 1.5), bed.stop, [[self.primary]])
            killer.start()
            self.note("remark", text=f"region move: {bed.cli('region move', asked, region)}")
            killer.join()
            self.hold(1, 2)
            self.heal()
        else:
            self.expect(writes=True)
        answers = []

        def moves() -> bool:
            answers.append(bed.cli("region move", asked, region))
            return bool(answers[-1][0] == 0)

        self.note("remark", text=f"region move: {wait_for(moves, 60, 1)} {answers}")
        if answers[-1][0] != 0:
            self.broken("region move", f"it failed for 60 s: {answers[-1]}")
        bed.members, bed.readers = bed.readers, bed.members
        self.note("roles", voters=bed.members)

    def interrupted_move(self) -> None:
        self.move(interrupted=True)

    # Slowness and load

    def sick_primary(self) -> None:
        """It gets half of the time, as under a container's quota. A node hands over only once a minute for that."""
        if self.primary in self.were_sick:
            return
        self.were_sick.add(self.primary)
        self.expect(writes=True)
        began, moved = time.time(), False
        while not moved and time.time() < began + 15:
            for _ in range(5):
                self.pause([self.primary], 0.05)
                time.sleep(0.05)
            moved = self.bed.access.named_primary(self.backups[0]) in self.backups
        self.note("sick", sent=began, moved=moved)

    def bulk_load(self) -> None:
        """One connection writes as fast as it can for 6 s, and reads its replies as they come."""
        batch = b"".join(encode(["SET", f"bulk:{n}", os.urandom(1000)]) for n in range(5000))
        began, errors, times = time.time(), [], []

        def send() -> None:
            with contextlib.suppress(OSError):
                while time.time() < began + 6:
                    connection.sock.sendall(batch)
                connection.send([["PING"]])

        self.expect(writes=True)
        with contextlib.closing(self.bed.access.connect(self.primary, timeout=30)) as connection:
            threading.Thread(target=send, daemon=True).start()
            try:
                while (reply := connection.read()) != "PONG":
                    times.append(time.time())
                    errors += [reply] * isinstance(reply, Error)
            except OSError as error:
                errors.append(repr(error))
        self.note("bulk", sent=began, writes=len(times), errors=errors[:3])

    def archive_at_rebuild(self) -> None:
        slot = self.backups[0]
        taker = threading.Timer(self.random.uniform(0, 0.3), self.take_archive, [slot])
        taker.start()
        self.hold(0, 0.3)
        self.note("remark", text=f"rebuild: {self.bed.cli('rebuild', self.primary, f'n{slot}')}")
        taker.join()
