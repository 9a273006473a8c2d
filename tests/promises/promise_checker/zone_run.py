"""One run in which whole zones fail. Each zone has one of etcd's three members, and each node a disk of its own."""

import contextlib
import fcntl
import functools
import itertools
import json
import multiprocessing
import os
import signal
import struct
import time
from collections.abc import Iterator
from typing import Any

from .queue_clients import GROUPS, Client, queue_process, roles
from .run import RECOVERY_SECONDS, Run
from .testbed import ETCD_IP, SceneFailed, Testbed, shell, wait_for

FAULTS = ["destroy", "cut_then_destroy", "cut", "power_loss", "blackout", "shut_down"]
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


class ZoneBed(Testbed):
    def disk(self, slot: int) -> str:
        """The node's own ext4 file system, which is made on first use. It goes with the run's mount namespace."""
        disk, image = f"{self.folder}/disks/{slot}", f"{self.folder}/disks/{slot}.img"
        if not os.path.exists(disk):
            os.makedirs(disk)
            shell("truncate", "-s", "64G" if self.settings.get("heavy") else "8G", image)
            shell("mkfs.ext4", "-q", "-m0", "-N", 4096, "-J", "size=16", image)
        if not os.path.ismount(disk):
            shell("mount", "-o", "loop,discard", image, disk)
        return disk

    def dir(self, slot: int) -> str:
        return f"{self.disk(slot)}/data"

    def cut_power(self, slots: list[int]) -> None:
        """Kills the nodes, and drops all that they have not synced."""
        for slot in slots:
            self.signal(slot, signal.SIGSTOP)
        for slot in slots:
            with open(f"{self.disk(slot)}/unsynced", "xb", buffering=0) as file:
                file.write(b"lost")
                fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        self.stop(slots, excused=slots)
        for slot in slots:
            shell("umount", f"{self.folder}/disks/{slot}")
            with contextlib.suppress(FileNotFoundError):
                if os.path.getsize(marker := f"{self.disk(slot)}/unsynced"):
                    raise SceneFailed("a power loss kept what was not synced")
                os.remove(marker)

    def settled(self) -> Any:
        """As for any cluster, and `status` must say that any zone can be lost."""
        if not (primary := super().settled()):  # type: ignore[no-untyped-call]
            return None
        code, text = self.cli("status", primary[0], "--json", timeout=5)
        return primary if code == 0 and json.loads(text).get("zone_risk") is None else None


class ZoneRun(Run):
    def __init__(self, binary: str, folder: str, settings: dict[str, Any]) -> None:
        super().__init__(binary, folder, settings, ZoneBed)  # type: ignore[no-untyped-call]
        self.operator = Client("operator", self.note, self.bed.access, settings)

    def perform(self) -> None:
        if not wait_for(self.create_groups, 60):
            raise SceneFailed("the consumer groups could not be created")
        shared = (self.folder, self.bed.access, self.settings, self.stop)
        names = roles(self.settings["nodes"])
        self.record([multiprocessing.Process(target=queue_process, args=(role, *shared)) for role in names])

    def create_groups(self) -> bool:
        if not (settled := self.bed.settled()):
            return False
        replies = [self.bed.access.ask(settled[0], "XGROUP", "CREATE", "stream", g, 0, "MKSTREAM") for g in GROUPS]
        return all(str(reply).startswith(("OK", "BUSYGROUP")) for reply in replies)

    def shuffled_faults(self) -> Iterator[tuple[int, str]]:
        """Each fault once a round, with the round's number. Under a heavy load, rounds go on until that ends."""
        for round_number in itertools.count() if self.heavy else range(self.settings["rounds"]):
            for fault in self.random.sample(self.settings["faults"], len(self.settings["faults"])):
                if self.heavy and time.time() > self.heavy.end:
                    return
                yield round_number, fault

    def play_faults(self) -> bool:
        """The first round always strikes the primary's zone, and later rounds do half the time."""
        zones, name = self.settings["zones"], "the start"
        for round_number, fault in self.shuffled_faults():
            # A primary with a backup in its own zone is the one that could wrongly count that backup.
            shared = [slot for slot, zone in enumerate(zones) if zones.count(zone) > 1]
            host, other = self.random.choice(shared or self.bed.members), self.random.choice(zones)
            aimed = round_number == 0 or self.random.random() < 0.5
            if not self.settle(name):
                return False
            if aimed:
                self.bed.cli("switchover", host, "--to", f"n{host}")
            time.sleep(self.random.uniform(1.5, 2.5))
            if not (settled := self.settle(name)):
                return False
            name, self.primary = fault, settled[0]
            self.play(fault, zones[self.primary] if aimed else other)
        return bool(self.settle(name))

    def play(self, fault: str, zone: str) -> None:
        zones = self.settings["zones"]
        self.lost = [slot for slot in self.bed.members if zones[slot] == zone]
        self.others = [slot for slot in self.bed.members if zones[slot] != zone]
        self.etcd_member = self.bed.etcd.processes[sorted(set(zones)).index(zone) % 3]
        self.note("fault", name=fault, nodes=self.lost, primary=self.primary)
        getattr(self, fault)()
        self.etcd_member.send_signal(signal.SIGCONT)
        self.bed.network.heal()

    def saved_by(self, slot: int) -> bool:
        with contextlib.suppress(OSError), self.operator.connect(slot):
            self.operator.put()
            return not self.operator.refused
        return False

    def await_writes(self) -> None:
        """Leaves the zone away until another has acknowledged a write. The judge looks for that write."""
        began = time.time()
        wait_for(lambda: any(map(self.saved_by, self.others)), RECOVERY_SECONDS)
        time.sleep(1)
        self.note("outage", sent=began, nodes=self.lost)

    def isolate(self, from_etcd: bool) -> float:
        """Cuts the zone off from the others, but not from clients. Returns the time when that was complete."""
        self.bed.network.split(self.lost, self.others)
        if from_etcd:
            self.etcd_member.send_signal(signal.SIGSTOP)
            for slot in self.lost:
                self.bed.network.cut(slot, ETCD_IP)
        return time.time()

    def destroy(self) -> None:
        self.etcd_member.send_signal(signal.SIGSTOP)
        self.bed.stop(self.lost)
        for slot in self.lost:
            self.bed.wipe(slot)
        self.await_writes()

    def cut_then_destroy(self) -> None:
        began = self.isolate(from_etcd=False)
        time.sleep(self.random.choice([0.2, 0.5, 3]))
        self.note("isolated", sent=began, nodes=self.lost)
        self.destroy()

    def cut(self) -> None:
        began = self.isolate(from_etcd=self.random.random() < 0.5)
        self.await_writes()
        self.note("isolated", sent=began, nodes=self.lost)

    def power_loss(self) -> None:
        self.etcd_member.send_signal(signal.SIGSTOP)
        self.bed.cut_power(self.lost)
        self.await_writes()

    def blackout(self) -> None:
        """Every node loses power, and those of one zone come back with empty disks."""
        self.bed.cut_power(self.bed.members)
        for slot in self.lost:
            self.bed.wipe(slot)

    def shut_down(self) -> None:
        """Stops the zone's nodes gracefully, so that a primary among them hands over."""
        self.bed.stop(self.lost, signal.SIGTERM)
        self.await_writes()

    def verify(self) -> None:
        code, text = self.bed.cli("verify", 0, timeout=180)
        if code != 0:
            self.note("broken", promise="identical", text=text)

    def read_back(self) -> None:
        def read(slot: int) -> bool:
            with contextlib.suppress(OSError):
                self.operator.read_back(slot)
                return True
            return False

        self.verify()
        time.sleep(2)  # the most that a read may be behind
        for slot in self.bed.members:
            wait_for(functools.partial(read, slot), RECOVERY_SECONDS)
