"""One run with the clients of current_clients.py. It may give up writes, and ends with restores from a bucket."""

import contextlib
import functools
import itertools
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

from . import bucket
from .current_clients import CurrentClient, current_process
from .current_faults import CurrentFaults, ReaderBed
from .queue_clients import decode
from .run import RECOVERY_SECONDS, Run
from .testbed import CLIENT_IP, SLOTS, SPARE_MACHINE, Etcd, ip, wait_for

LOSSES = ["accept_loss", "promote"]
ONE_WAY_MS = 40
FOLLOWED = f"{bucket.URL}/followed/archive"


class CurrentRun(Run):
    def __init__(self, binary: str, folder: str, settings: dict[str, Any]) -> None:
        super().__init__(binary, folder, settings, ReaderBed)  # type: ignore[no-untyped-call]
        self.slots = list(range(settings["nodes"] + settings["readers"]))
        readers = self.slots[settings["nodes"] :]
        if settings["regions"]:
            self.bed.network.move_away(readers, ONE_WAY_MS)
        self.bed.add_readers(readers)
        self.note("roles", voters=self.bed.members)
        self.era, self.saved, self.archiving = -1, list[tuple[str, int]](), threading.Lock()
        self.operator = CurrentClient("operator", self.note, self.bed.access, settings, 0)
        self.operator.user = "current"

    def perform(self) -> None:
        if not self.settle("readers were added"):
            return
        self.bucket = bucket.start(self.folder) if self.settings["bucket"] else None
        jobs = [self.sample_caches, *[self.chill] * bool(self.settings.get("beyond_memory"))]
        self.record([threading.Thread(target=job, daemon=True) for job in jobs])
        if self.bucket:
            self.restore_from_bucket()

    def begin_era(self) -> None:
        self.era += 1
        self.era_ends = multiprocessing.Event()
        shared = (self.era, self.folder, self.bed.access, self.settings | {"nodes": len(self.slots)}, self.era_ends)
        self.clients = [
            multiprocessing.Process(target=current_process, args=(n, *shared)) for n in [*self.slots, SLOTS]
        ]
        for process in self.clients:
            process.start()

    def end_era(self) -> None:
        self.era_ends.set()
        for process in self.clients:
            process.join()

    def play_faults(self) -> bool:
        """Each fault once a round, and the losses last. Under a heavy load, faults go on until that ends."""
        faults, name = self.settings["faults"], "the start"
        usual, losses = [f for f in faults if f not in LOSSES], [f for f in faults if f in LOSSES]
        rounds = itertools.count() if self.heavy else range(self.settings["rounds"])
        deck = itertools.chain((f for _ in rounds for f in self.random.sample(usual, len(usual))), [""], losses)
        player = CurrentFaults(self.bed, self.random, self.save_archive)
        self.begin_era()
        try:
            if self.bucket:
                self.start_follower()
            for fault in deck:
                if self.heavy and time.time() > self.heavy.end:
                    break
                time.sleep(self.random.uniform(1, 2))
                if not (settled := self.settle(name)):
                    return False
                name, self.primary, began = fault, settled[0], time.time()
                self.check_regions()
                if fault in LOSSES:
                    getattr(self, fault)()
                    self.note("fault", name=fault, sent=began, primary=self.primary)
                elif fault:
                    self.play_beside_archives(player, fault)
                else:
                    self.stop_follower()
            self.stop_follower()
            return bool(self.settle(name))
        finally:
            self.end_era()

    def play_beside_archives(self, player: CurrentFaults, fault: str) -> None:
        archiving = functools.partial(self.save_archive, self.random.choice(self.slots))
        jobs: list[Callable[[], None]] = [archiving, self.disturb_follower]
        beside = threading.Timer(self.random.uniform(0, 2), self.random.choice(jobs) if self.bucket else lambda: None)
        beside.start()
        player.play(fault, self.primary)
        beside.join()
        for slot in self.slots:
            shutil.rmtree(f"{self.bed.dir(slot)}/kept", ignore_errors=True)

    def check_regions(self) -> None:
        regions = self.settings["regions"]
        for slot in self.slots if regions else []:
            backups = decode(self.bed.access.ask(slot, "SENTINEL", "slaves", "abreast"))
            if isinstance(backups, list):
                offered = [int(fields[fields.index("ip") + 1].split(".")[-1]) - 1 for fields in backups]
                self.note("offered", node=slot, backups=offered)

    def sample_caches(self) -> None:
        while not self.stop.wait(5):
            info = self.bed.access.ask(self.slots[1], "INFO") or b""
            if len(sizes := re.findall(rb"(?:run_cache|live)_bytes:(\d+)", info)) == 2:
                self.note("caches", cached_mib=int(sizes[0]) >> 20, live_mib=int(sizes[1]) >> 20)

    # Archives

    def save_archive(self, slot: int) -> None:
        with self.archiving:
            self.try_archive(slot)

    def try_archive(self, slot: int) -> None:
        """It may fail, since its node may. With a bucket, each archive lets the earlier ones expire."""
        sent = time.time()
        path, keep = f"{bucket.URL}/nightly/{sent:.6f}", ["--keep", "1s"]
        if not self.bucket:
            path, keep = f"{self.folder}/archive-{sent:.6f}", []
        code, text = self.bed.cli("backup", slot, path, "--rate", "1GiB", *keep, timeout=180)
        position = int(re.findall(r"position (\d+)", text)[0]) if code == 0 else None
        self.note("archive", sent=sent, era=self.era, position=position, hung=code is None, text=text[-300:])
        if position is not None:
            self.saved.append((path, position))
        if not self.bucket:
            shutil.rmtree(path, ignore_errors=True)

    follower: subprocess.Popen[str] | None = None

    def start_follower(self) -> None:
        """Returns once it follows, if it has never done so."""
        address, log = f"{ip(self.random.choice(self.slots))}:{self.bed.port}", Path(f"{self.folder}/follower.txt")
        with log.open("a") as file:
            line = self.bed.command_line("backup", address, FOLLOWED, "--follow", "--rate", "1GiB")
            self.follower = subprocess.Popen(**{**line, "stdout": file})
        wait_for(lambda: "Following the log" in log.read_text(), 120)

    def disturb_follower(self) -> None:
        assert self.follower and self.bucket
        if self.random.random() < 0.7:
            self.bucket.send_signal(signal.SIGSTOP)
            time.sleep(3)
            self.bucket.send_signal(signal.SIGCONT)
        elif self.follower.poll() is None:
            self.follower.kill()
            self.follower.wait()
            self.start_follower()

    def stop_follower(self) -> None:
        if follower := self.follower:
            sent, self.follower = time.time(), None
            wait_for(lambda: follower.poll() is not None, 12)  # one that was just started waits out the old lock
            ended_early = follower.poll() is not None
            follower.terminate()
            if follower.wait(180) != 0 or ended_early:
                self.note("broken", promise="follower", text=Path(f"{self.folder}/follower.txt").read_text()[-1000:])
            text = subprocess.run(**self.bed.command_line("check-backup", FOLLOWED)).stdout
            self.covered = [int(n) for found in re.findall(r"covers positions (\d+) to (\d+)", text) for n in found]
            self.note("archive", sent=sent, era=0, position=(self.covered or [0])[-1], hung=False, text=text[-300:])

    def restore_from_bucket(self) -> None:
        """The newest archive, which `--keep` must have spared, and the follower's at a random position."""
        self.settings["name_zones"] = False  # a restored cluster is on one machine
        wanted = [(path, position, list[str]()) for path, position in self.saved[-1:]]
        if self.covered:
            position = self.random.randint(*self.covered)
            wanted.append((FOLLOWED, position, ["--until", str(position)]))
        self.operator.port = self.restored_ports[1]
        for path, position, options in wanted:
            result = self.run_restore(path, "--memory", f"{max(64, self.settings['memory'])}MiB", *options)
            if result.returncode:
                self.note("broken", promise="archive", text=f"{path}: {result.stdout}")
                continue
            with self.restored_cluster():
                self.read_whole(SPARE_MACHINE, "restored", 0, position=position)
                self.try_old_position(SPARE_MACHINE, position, None)

    # Losses

    def try_old_position(self, slot: int, position: int, era: int | None) -> None:
        """`era` is the one that the loss has ended. A restore comes after all."""

        def ask() -> bool:
            with contextlib.suppress(OSError), self.operator.connect(slot):
                commands = [["AT", position + 1, 0, "EXISTS", "nothing"], ["CHANGES", position]]
                at, feed = decode(self.operator.connection.pipeline(commands))
                if not any(str(reply).startswith(("LOADING", "MASTERDOWN")) for reply in (at, feed)):
                    told = any(keys is None for _, keys in feed[1]) if isinstance(feed, list) else feed.split()[0]
                    self.note("jump", node=slot, era=era, at=at, told=told)
                    return True
            return False

        if not wait_for(ask, RECOVERY_SECONDS):
            self.note("broken", promise="recovers", text=f"n{slot} does not serve after a jump")

    def disaster(self, lost: list[int]) -> int:
        """Kills nodes that have acknowledged writes which no other has. Returns a position among those."""
        self.last_loss = time.time() + 3600
        self.bed.network.split(lost, [slot for slot in self.slots if slot not in lost])
        time.sleep(0.3)
        position = self.bed.access.readable(self.primary) or 0
        self.bed.stop(lost)
        self.bed.network.heal()
        self.end_era()
        time.sleep(5.5)  # `region promote` refuses within 5 s of a primary
        self.begin_era()
        return int(position)

    def after_loss(self, position: int) -> None:
        if self.settle("a loss"):
            for slot in self.slots:
                self.try_old_position(slot, position, self.era - 1)
        self.last_loss = time.time()

    def accept_loss(self) -> None:
        """Follows the runbook, after the two nodes that had the newest writes have lost their disks."""
        bed, zones = self.bed, self.settings["zones"]
        lost = [self.primary, next(slot for slot in bed.members if zones[slot] != zones[self.primary])]
        position, asked = self.disaster(lost), next(slot for slot in bed.members if slot not in lost)
        for slot in lost:
            bed.wipe(slot)
        bed.start_missing()
        wait_for(lambda: "accept-loss" in bed.cli("status", asked)[1], RECOVERY_SECONDS, 0.5)
        shown = bed.cli("accept-loss", asked)[1]
        offer = re.search(r"--yes --after (\d+) --keep [^\s`]+", shown)
        code, text = bed.cli("accept-loss", asked, *offer[0].split()) if offer else (None, "")
        if not offer or code != 0:
            self.note("broken", promise="accept-loss", text=f"{shown}\n{text}")
            return
        self.note("loss", era=self.era - 1, position=int(offer[1]), before=0, text=shown)
        self.after_loss(position)

    def promote(self) -> None:
        """Follows the runbook. The old region then starts again by itself, and only later joins the new one."""
        bed, old = self.bed, self.bed.members
        position, began = self.disaster(old), time.time()
        os.mkdir(home := f"{self.folder}/etcd-of-era-{self.era}")
        url = Etcd(home, bed.port + 30 + 2 * self.era, 1, CLIENT_IP).url("albums")
        command = ["region", "promote", "--dir", bed.dir(bed.readers[0]), "--coordinator", url]
        shown = subprocess.run(**bed.command_line(*command)).stdout
        done = subprocess.run(**bed.command_line(*command, "--old-region-is-stopped"))
        named = re.search(r"(?s)through position (\d+).*acknowledged before (\S+)Z", shown)
        if not named or done.returncode:
            self.note("broken", promise="region promote", text=f"{shown}\n{done.stdout}")
            return
        before = datetime.fromisoformat(f"{named[2]}+00:00").timestamp()
        bed.stop(bed.readers, signal.SIGTERM)
        bed.members, bed.readers, old_url, bed.url = bed.readers, [], bed.url, url
        self.note("roles", voters=bed.members)
        self.settle("the promotion")
        self.note("loss", era=self.era - 1, position=int(named[1]), before=before, sent=began, text=shown)
        if self.random.random() < 0.5:
            bed.network.split(old, bed.members)
        bed.url = old_url
        for slot in old:
            bed.start(slot)
        time.sleep(6)
        bed.stop(old, excused=old)
        bed.network.heal()
        bed.readers, bed.url = old, url
        self.after_loss(position)

    def read_whole(self, slot: int, event: str, era: int, **fields: object) -> None:
        def read() -> bool:
            with contextlib.suppress(OSError), self.operator.connect(slot, 60):
                return self.operator.read_whole(event, era, **fields)
            return False

        if not wait_for(read, RECOVERY_SECONDS):
            self.note("broken", promise="recovers", text=f"{event}: n{slot} could not be read back")

    def read_back(self) -> None:
        code, text = self.bed.cli("verify", self.bed.members[0], timeout=180)
        if code != 0:
            self.note("broken", promise="identical", text=text)
        for slot, era in itertools.product(self.slots, range(self.era + 1)):
            self.read_whole(slot, "final", era)
