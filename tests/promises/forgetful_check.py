#!/usr/bin/env python3
"""Plays random faults of the fault model (docs/reference/contract.md) on real nodes and a real etcd, under recorded
load.

A run is a series of episodes. Each begins with a healthy cluster, and makes at most two memories forget. An honest
operator then does what `status` and the runbooks say, until the cluster is healthy again, and the record is judged.
A seed fixes the choices, but later ones depend on the timing.

Exits with 0 if every promise held, and 1 if not, in which case it keeps the logs and the record.
It needs root, etcd, etcdctl, ip, nft, unshare and nsenter. Run it in a network namespace of its own: `unshare -n`.
"""

import argparse
import bisect
import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "bugs/lib"))

from waits import NOTHING_WAS_PUT_BACK, OLDER_STATE, RECOVERED, UNHEARD
from zones_rig import HERE, Cluster, Conn, Err, sh, wait_for

LAYOUTS = [
    "--",
    "---",
    "---",
    "----",
    "----",
    "-----",
    "xyz",
    "xxy",
    "xxyz",
    "xxyz",
    "xxyyz",
]  # Each node's zone, or a dash.
REFUSALS = ("READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS")
ETCD_OUTAGE = 6  # The model assumes that putting etcd back takes over 5 s.


class Broken(Exception):
    """A promise did not hold."""


class Reply(NamedTuple):
    """A write that appended `token` to the ledger, or a read that found it last."""

    node: str
    sent: float
    answered: float
    position: int
    token: str
    length: int  # The ledger's, after a write. 0 for a read.


def latest_before(replies: Sequence[Reply]) -> Callable[[float], int]:
    """Gives the highest position that had been answered by a given time."""
    ordered = sorted(replies, key=lambda it: it.answered)
    times = [it.answered for it in ordered]
    highest = [0, *itertools.accumulate((it.position for it in ordered), max)]
    return lambda moment: highest[bisect.bisect_left(times, moment)]


def judge(replies: Sequence[Reply], refused: set[str], ledger: Sequence[str]) -> None:
    """Checks replies against a ledger that was read after the last of them."""
    place = {token: index for index, token in enumerate(ledger, 1)}
    if len(place) < len(ledger):
        raise Broken("a write took effect twice")
    if traces := refused & place.keys():
        raise Broken(f"refused writes took effect: {sorted(traces)[:5]}")
    place[""] = 0
    writes = [it for it in replies if it.length]
    if lost := [it for it in writes if place.get(it.token) != it.length]:
        raise Broken(f"Saved: {len(lost)} acknowledged writes are lost, from {lost[0]} to {lost[-1]}")
    if undone := [it for it in replies if it.token not in place]:
        raise Broken(f"One prefix: a read showed a write that was undone: {undone[0]}")
    for one, later in itertools.pairwise(sorted(replies, key=lambda it: (it.position, not it.length))):
        growth = place[later.token] - place[one.token]
        if growth < bool(later.length) or growth > later.position - one.position:
            raise Broken(f"One prefix: {one} contradicts {later}")
    anywhere, saved = latest_before(replies), latest_before(writes)
    at = {node: latest_before([it for it in replies if it.node == node]) for node in {it.node for it in replies}}
    for reply in replies:
        if reply.length and reply.position <= anywhere(reply.sent):
            raise Broken(f"One writer: {reply} is not after position {anywhere(reply.sent)}")
        if reply.position < saved(reply.sent - 2):
            raise Broken(f"Fresh or refused: {reply} is behind position {saved(reply.sent - 2)}")
        if reply.position < at[reply.node](reply.sent):
            raise Broken(f"a node went back: {reply} is behind position {at[reply.node](reply.sent)}")


class Clients:
    """Two writers and a reader for each node, so that a second primary would be written to at once."""

    def __init__(self, pause: float) -> None:
        self.pause, self.numbers = pause, itertools.count()
        self.replies: list[Reply] = []
        self.refused: set[str] = set()
        self.odd_errors: set[str] = set()
        self.counts: collections.Counter[str] = collections.Counter()

    def attach(self, node: str, host: str) -> None:
        for request in self.write, self.write, self.read:
            threading.Thread(target=self.repeat, args=[request, node, host], daemon=True).start()

    def repeat(self, request: Callable[[str, Conn], bool], node: str, host: str) -> None:
        while True:
            with contextlib.suppress(OSError):
                conn = Conn(host, 20)
                while True:
                    time.sleep(self.pause if request(node, conn) else 0.05)
            time.sleep(0.1)

    def is_error(self, reply: object) -> bool:
        if isinstance(reply, Err) and not reply.startswith((*REFUSALS, "UNCERTAIN")):
            self.odd_errors.add(reply)
        return isinstance(reply, Err)

    def write(self, node: str, conn: Conn) -> bool:
        number, sent = next(self.numbers), time.monotonic()
        reply = conn("AT", 0, 0, "RPUSH", "ledger", number)
        if self.is_error(reply):
            if reply.startswith(REFUSALS):
                self.refused.add(str(number))
            return False
        self.replies.append(Reply(node, sent, time.monotonic(), reply[0], str(number), reply[1]))
        self.counts["acknowledged writes"] += 1
        if number % 20 == 0:  # Brings checkpoints about.
            conn("SET", f"filler:{number % 4000}", os.urandom(10_000))
        return True

    def read(self, node: str, conn: Conn) -> bool:
        sent = time.monotonic()
        reply = conn("AT", 0, 0, "LINDEX", "ledger", -1)
        if not self.is_error(reply):
            self.replies.append(Reply(node, sent, time.monotonic(), reply[0], (reply[1] or b"").decode(), 0))
            self.counts["reads"] += 1
        return False


class Run(Cluster):
    def __init__(self, options: argparse.Namespace) -> None:
        self.random, self.began = random.Random(options.seed), time.monotonic()
        self.newest, self.released = options.abreast, options.released
        self.is_mixed = bool(self.released)  # The fault model holds only once every member has been upgraded.
        self.clients = Clients(options.pause)
        self.counts = self.clients.counts
        self.frozen: set[str] = set()
        self.isolated: set[str] = set()
        self.snapshots: dict[str, list[str]] = collections.defaultdict(list)
        self.forgot: dict[str, str] = {}  # How each memory has forgotten, in this episode.
        self.excused: set[Reply] = set()  # By an accepted loss.
        self.may_miss_etcd = False  # It was lost or put back, and the operator has not yet seen to that.
        layout = options.layout or self.random.choice(LAYOUTS)
        self.say(f"seed {options.seed}, layout {layout}")
        zones = {f"n{index}": zone.strip("-") or None for index, zone in enumerate(layout)}
        super().__init__(self.newest, zones, etcd=True, creator=self.released)
        sh("nft -f -", "table ip cuts { chain etcd { type filter hook input priority 0; }; }\n")
        for name in zones:
            self.clients.attach(name, self.host(name))

    def say(self, text: str) -> None:
        print(f"{time.strftime('%T')} {time.monotonic() - self.began:6.1f} {text}", flush=True)

    def note(self, kind: str, *details: object) -> None:
        self.counts[kind] += 1
        self.say(" ".join(map(str, [kind, *details])))

    def start(self, name: str) -> None:
        self.binary = self.random.choice([self.newest, self.released]) if self.released else self.newest
        if self.released:
            self.say(f"{name} runs {self.binary}")
        super().start(name)
        self.binary = self.newest

    def running(self) -> list[str]:
        return [name for name in self.zones if self.alive(name) and name not in self.frozen]

    def some(self, names: Sequence[str]) -> list[str]:
        return self.random.sample(names, min(len(names), self.random.choice([1, 1, 1, 2, 2, 3])))

    def stop(self, *names: str) -> None:
        self.kill(*filter(self.alive, names))
        self.frozen -= set(names)

    def signal(self, names: Sequence[str], number: int) -> None:
        for name in filter(self.alive, names):
            self.nodes[name].send_signal(number)
            (self.frozen.add if number == signal.SIGSTOP else self.frozen.discard)(name)

    def stop_etcd(self) -> None:
        self.etcd.kill()
        self.etcd.wait()

    def may_forget(self, memory: str) -> bool:
        return len({*self.forgot, memory}) <= (1 if self.is_mixed else 2)

    def was_a_disk_put_back(self) -> bool:
        return any(how == "put back" for memory, how in self.forgot.items() if memory != "etcd")

    def copy(self, source: str, target: str) -> None:
        """Stands for a snapshot below the file system: a hard link keeps the identity of `seen.json`."""
        sh(f"cd {self.dir} && rm -rf {target} && cp -a --sparse=always {source} {target}")
        if os.path.exists(f"{self.dir}/{source}/seen.json"):
            sh(f"cd {self.dir} && ln -f {source}/seen.json {target}/seen.json")

    def keep_snapshot(self, kind: str) -> str:
        kept = self.snapshots[kind]
        if len(kept) == 3:
            sh(f"rm -rf {self.dir}/{kept.pop(self.random.randrange(3))}")
        kept.append(f"snapshot-{kind}-{time.monotonic() - self.began:.1f}")
        return kept[-1]

    def snapshot(self, share: float = 0.7) -> None:
        self.note("snapshot")
        for name in [*self.zones, "etcd"]:
            process = self.etcd if name == "etcd" else self.nodes.get(name)
            must_pause = process and process.poll() is None and name not in self.frozen
            if process and os.path.exists(f"{self.dir}/{name}") and self.random.random() < share:
                if must_pause:
                    process.send_signal(signal.SIGSTOP)
                    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                self.copy(name, self.keep_snapshot(name))
                if must_pause:
                    process.send_signal(signal.SIGCONT)
        if self.etcd.poll() is None and not self.may_miss_etcd:
            target = self.keep_snapshot("saved")
            sh(f"ETCDCTL_API=3 timeout 60 etcdctl --endpoints {HERE}:2379 snapshot save {self.dir}/{target}")

    # The faults. Each does nothing if it does not apply.

    def fault_kill(self) -> None:
        names = self.some([name for name in self.zones if self.alive(name)])
        self.note("kill", names)
        self.stop(*names)

    def fault_primary(self) -> None:
        if primary := self.primary(self.running()):
            how = self.random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
            self.note("signal to the primary", primary, how.name)
            self.signal([primary], how)

    def fault_power_cut(self) -> None:
        self.note("power cut")
        self.signal(list(self.zones), signal.SIGSTOP)
        self.stop(*self.zones)

    def fault_start(self) -> None:
        for name in self.some([name for name in self.zones if not self.alive(name)]):
            self.note("start", name)
            self.start(name)

    def fault_freeze(self) -> None:
        names = self.some(self.running())
        self.note("freeze", names)
        self.signal(names, signal.SIGSTOP)

    def fault_thaw(self) -> None:
        if names := self.some(sorted(self.frozen)):
            self.note("thaw", names)
            self.signal(names, signal.SIGCONT)

    def cut_from_etcd(self, names: Sequence[str]) -> None:
        for name in names:
            sh("nft -f -", f"add rule ip cuts etcd ip saddr {self.host(name)} tcp dport 2379 drop\n")

    def fault_partition(self) -> None:
        names, how = self.some(list(self.zones)), self.random.choice(["peers", "etcd", "both", "both"])
        self.note("partition", names, "from", how)
        if how != "etcd" and (others := [name for name in self.zones if name not in names]):
            self.cut(names, others)
        if how != "peers":
            self.cut_from_etcd(names)

    def heal(self) -> None:
        super().heal()
        self.isolated.clear()

    def isolate(self, names: Sequence[str]) -> None:
        """Cuts the nodes off from etcd, and from every other node that there is or will be."""
        if names:
            ours = "{" + ",".join(map(self.host, names)) + "}"
            rules = f"ip saddr {ours} ip daddr != {ours}", f"ip daddr {ours} ip saddr != {ours}"
            sh("nft -f -", "".join(f"add rule ip cuts links {rule} drop\n" for rule in rules))
            self.cut_from_etcd(names)
            self.isolated.update(names)

    def fault_heal(self) -> None:
        self.say("heal")
        self.heal()

    def fault_etcd_outage(self) -> None:
        if self.etcd.poll() is None:
            self.note("etcd outage")
            self.stop_etcd()

    def fault_etcd_return(self) -> None:
        if self.etcd.poll() is not None:
            self.say("etcd returns")
            self.start_etcd()

    def fault_disk(self) -> None:
        self.forget_disk(self.random.choice(list(self.zones)))

    def pick_snapshot(self, kind: str) -> str:
        kept = self.snapshots[kind] or [""]
        return self.random.choice([kept[-1], kept[-1], self.random.choice(kept)])

    def forget_disk(self, name: str) -> None:
        if not self.may_forget(name):
            return
        self.stop(name)
        if self.snapshots[name] and self.random.random() < 0.7:
            snapshot = self.pick_snapshot(name)
            self.note("disk put back", name, snapshot)
            self.forgot[name] = "put back"
            self.copy(snapshot, name)
        else:
            self.note("disk emptied", name)
            self.forgot.setdefault(name, "emptied")
            self.wipe(name)
        if self.random.random() < 0.7:
            self.start(name)

    def fault_etcd_forgets(self) -> None:
        kind = self.random.choice(["etcd", "etcd", "etcd", "saved", "saved", "lost"])
        if self.is_mixed or not self.may_forget("etcd") or not (kind == "lost" or self.snapshots[kind]):
            return
        self.stop_etcd()
        self.wipe("etcd")
        how = {"etcd": "put back", "saved": "restored", "lost": "lost"}[kind]
        snapshot = self.pick_snapshot(kind)
        self.note(f"etcd {how}", snapshot)
        if kind == "etcd":
            self.copy(snapshot, "etcd")
        elif kind == "saved":
            sh(f"cd {self.dir} && ETCDCTL_API=3 etcdctl snapshot restore {snapshot} --data-dir etcd")
        self.forgot["etcd"], self.may_miss_etcd = how, kind != "saved"
        time.sleep(ETCD_OUTAGE)
        self.start_etcd()

    def reachable(self) -> list[str]:
        return [name for name in self.running() if name not in self.isolated]

    def has_leader(self) -> bool:
        return any(self.ask(name, "ROLE")[0] == b"master" for name in self.reachable())

    def command(self, command: str, *words: str) -> tuple[int, str]:
        node = self.random.choice(self.reachable() or list(self.zones))
        code, said = self.cli(command, node, *words, timeout=25)
        self.note(command if code == 0 else f"{command}, refused", node, *words, "->", said[-200:].replace("\n", " "))
        return code, said

    def fault_switchover(self) -> None:
        if self.primary(self.running()):
            self.command("switchover", "--to", self.random.choice(list(self.zones)))

    def fault_add(self) -> None:
        if len(self.zones) < 5 and self.has_leader():
            name = f"n{len(self.hosts)}"
            code, _ = self.command("member add", f"{name}={self.host(name)}:7100")
            if code == 0:
                self.enlist(name)
                self.start(name)

    def enlist(self, name: str) -> None:
        self.zones[name] = self.random.choice("wxyz") if any(self.zones.values()) else None
        self.clients.attach(name, self.host(name))

    def fault_remove(self) -> None:
        name = self.random.choice(list(self.zones))
        if len(self.zones) > 2 and self.has_leader() and self.command("member remove", name)[0] == 0:
            self.stop(name)
            del self.zones[name]

    def fault_rezone(self) -> None:
        if any(self.zones.values()) and self.reachable():
            name = self.random.choice(self.reachable())
            self.zones[name] = self.random.choice([None, *"wxyz"])
            self.note("restart in another zone", name, self.zones[name])
            self.stop(name)
            self.start(name)

    def fault_finish_upgrade(self) -> None:
        if self.is_mixed and self.primary(self.running()):
            code, said = self.command("finish-upgrade")
            self.is_mixed = code != 0
            if code == 0 or "earlier version" not in said:  # It may have taken effect.
                self.released = None

    # The operator.

    def advise(self) -> str:
        """Reads one node's status, and does what it says if that gives up nothing. Gives the status."""
        if not (running := self.running()):
            return ""
        node = self.random.choice(running)
        status = self.cli("status", node, timeout=8)[1]
        is_honest = not self.was_a_disk_put_back() and (
            RECOVERED in status or (UNHEARD in status and self.forgot.get("etcd", "lost") == "lost")
        )
        if is_honest:
            code, said = self.cli("resume", node, NOTHING_WAS_PUT_BACK)
            self.note("resume" if code == 0 else "resume, refused", node, "->", said[-200:])
        elif halted := re.search(OLDER_STATE + r" of the cluster than \[(\w+)", status):
            self.recover_from(halted[1])
        elif (parted := re.search(r"\[(\w+)\] hold saved writes", status)) and self.forgot.get(parted[1]) == "put back":
            self.note("false alarm of two histories, so emptied", parted[1])
            self.stop(parted[1])
            self.wipe(parted[1])
        return status

    def recover_from(self, name: str, *words: str) -> None:
        if not self.was_a_disk_put_back() and self.random.random() < 0.5:
            words = (*words, NOTHING_WAS_PUT_BACK)
        code, said = self.run("recover", "--coordinator", self.url, "--dir", f"{self.dir}/{name}", *words)
        self.note("recover" if code == 0 else "recover, refused", name, *words, "->", said[:200].replace("\n", " "))
        if code == 0 and "Nothing was changed" not in said:
            self.may_miss_etcd = False

    def accept_loss(self, node: str) -> None:
        shown = self.cli("accept-loss", node)[1]
        if not (offer := re.search(r"--yes --after (\d+) --keep ([^\s`]+)", shown)):
            return self.say(f"accept-loss offers nothing: {shown}")
        self.say(f"after {self.forgot}, only a loss is left:\n{shown}")
        if len(self.forgot) < 2 and not self.is_mixed:
            raise Broken(f"a loss is asked for, though only these forgot: {self.forgot}")
        unchecked = re.search(r"--unchecked \w+", shown)
        self.excused |= {it for it in list(self.clients.replies) if it.position > int(offer[1])}
        code, said = self.cli("accept-loss", node, *offer[0].split(), *(unchecked[0].split() if unchecked else []))
        self.note("accept-loss" if code == 0 else "accept-loss, refused", node, "->", said[-300:])

    def learn_members(self) -> None:
        """A command that failed may have taken effect, and old metadata may bring a member back."""
        if primary := self.primary(self.running()):
            members = {it["name"] for it in self.facts(primary).get("members", [])} or set(self.zones)
            for name in sorted(members - set(self.zones)):
                self.say(f"{name} is a member after all")
                self.enlist(name)
            for name in sorted(set(self.zones) - members):
                self.say(f"{name} is no longer a member")
                self.stop(name)
                del self.zones[name]

    def is_healthy(self) -> bool:
        primary = all(map(self.alive, self.zones)) and self.settled()
        facts = self.facts(primary) if primary else {}
        return bool(facts) and not facts["troubles"] and not any(it["lacks_store"] for it in facts["members"])

    def repair(self) -> None:
        self.say("repair")
        self.heal()
        self.signal(sorted(self.frozen), signal.SIGCONT)
        self.fault_etcd_return()
        began = changed = time.monotonic()
        while not self.is_healthy():
            if time.monotonic() > began + 120:
                raise Broken(f"the operator could not bring the cluster back, after {self.forgot}")
            for name in self.zones:
                if not self.alive(name):
                    self.start(name)
            time.sleep(1.5)
            status = self.advise()
            self.learn_members()
            for name in sorted(set(re.findall(r"\bn\d+\b", status)) & set(self.hosts) - set(self.zones)):
                if not self.primary(self.running()):
                    self.note("start of a former member", name)
                    self.enlist(name)
            if self.may_miss_etcd and time.monotonic() > began + 5:
                self.recover_from(self.random.choice(list(self.zones)), "--force")
                changed = time.monotonic()
            elif time.monotonic() > changed + 15 and "accept" in status.lower() and self.running():
                self.accept_loss(self.random.choice(self.running()))
                changed = time.monotonic()

    # Episodes.

    def lose_one_domain(self) -> None:
        """Writes must resume while it is away, or after a power cut once all have started, with no operator."""
        domains = sorted({zone or name for name, zone in self.zones.items()})
        if len(domains) < 3:
            return
        domain = self.random.choice(domains)
        names = [name for name, zone in self.zones.items() if (zone or name) == domain]
        others = [name for name in self.zones if name not in names]
        how = self.random.choice(["destroyed", "frozen", "cut off", "emptied in a power cut"])
        self.note(f"one domain {how}", names)
        if how == "frozen":
            self.signal(names, signal.SIGSTOP)
        elif how == "cut off":
            self.isolate(names)
        else:
            self.stop(*(names if how == "destroyed" else self.zones))
            for name in names:
                self.wipe(name)
            for name in self.zones if how != "destroyed" else []:
                self.start(name)
        if not wait_for(lambda: self.primary(others if how != "emptied in a power cut" else self.zones), 40):
            raise Broken(f"writes did not resume without an operator: {names} {how}")

    def mix_faults(self) -> None:
        weights = {
            self.fault_kill: 4, self.fault_primary: 4, self.fault_power_cut: 2, self.fault_start: 8,
            self.fault_freeze: 2, self.fault_thaw: 4, self.fault_partition: 3, self.fault_heal: 3,
            self.fault_etcd_outage: 1, self.fault_etcd_return: 4, self.fault_disk: 5, self.fault_etcd_forgets: 3,
            self.fault_switchover: 2, self.fault_add: 2, self.fault_remove: 2, self.snapshot: 3, self.advise: 6,
            self.fault_finish_upgrade: 2, self.fault_rezone: 1,
        }  # fmt: skip
        for fault in self.random.choices(list(weights), list(weights.values()), k=self.random.randint(6, 18)):
            fault()
            time.sleep(self.random.choice([0, 0, 0.1, 0.5, 1, 1.5, 2.5, 6]))

    def send_away(self, names: Sequence[str]) -> None:
        how = self.random.choice(["killed", "frozen", "cut off"])
        self.note(f"one side {how}", names)
        if how == "killed":
            return self.stop(*names)
        if how == "frozen":
            self.signal(names, signal.SIGSTOP)
        self.isolate(names)

    def change_sides(self) -> None:
        """Some nodes go on without the others. Then they go away, memories forget, and the others return."""
        names = self.random.sample(list(self.zones), len(self.zones))
        if self.random.random() < 0.5:
            names.sort(key=lambda name: self.zones[name] or "", reverse=self.random.random() < 0.5)
        down = self.random.sample(names, self.random.randint(0, len(names) - 2))
        if down and self.random.random() < 0.7:
            self.note("kill", down)
            self.stop(*down)
            time.sleep(3)
        self.snapshot(share=1)
        time.sleep(1)
        others = names[: self.random.randint(min(1, len(names) - 2), len(names) - 2)]
        self.send_away(others)
        for name in names:
            if name not in others and not self.alive(name):
                self.start(name)
        changes = [self.fault_add, self.fault_add, self.fault_remove, self.fault_rezone, self.fault_switchover]
        for change in self.random.choices(changes, k=self.random.choice([0, 1, 1, 2, 3])):
            time.sleep(1.5)
            change()
        self.note("one side went on" if wait_for(lambda: self.primary(self.reachable()), 6) else "one side waited")
        time.sleep(self.random.choice([0, 0.3, 2]))
        leavers = [name for name in self.zones if name not in others]
        self.send_away(leavers)
        if self.random.random() < 0.8:
            self.fault_etcd_forgets()
        for name in self.random.sample(leavers, min(len(leavers), self.random.randint(0, 2))):
            self.forget_disk(name)
        away = [name for name in leavers if name not in self.forgot and self.random.random() < 0.85]
        self.say(f"all return but {away}")
        self.heal()
        self.isolate(away)
        self.signal([name for name in self.zones if name not in away], signal.SIGCONT)
        for name in self.zones:
            if name not in away and not self.alive(name):
                self.start(name)
        for _ in range(4):
            time.sleep(3)
            self.advise()

    def check(self) -> None:
        replies = list(self.clients.replies)
        if not wait_for(lambda: self.command("verify")[0] == 0, 30):
            raise Broken("Identical: `verify` does not pass")

        def read_ledger() -> list[bytes] | None:
            primary = self.primary()
            ledger = primary and self.ask(primary, "LRANGE", "ledger", 0, -1, timeout=30)
            return ledger if isinstance(ledger, list) else None

        ledger = [token.decode() for token in wait_for(read_ledger, 60, "ledger")]
        judge([it for it in replies if it not in self.excused], set(self.clients.refused), ledger)
        given_up = [it for it in self.excused if it.length and ledger[it.length - 1 : it.length] != [it.token]]
        self.counts["writes given up by accept-loss"] = len(given_up)
        if self.clients.odd_errors:
            raise Broken(f"errors that the contract lacks: {self.clients.odd_errors}")
        for name in self.hosts:
            log = Path(f"{self.dir}/{name}.log")
            if log.exists() and "panicked" in log.read_text(errors="replace"):
                raise Broken(f"{name} panicked")

    def perform(self, seconds: float) -> None:
        wait_for(self.is_healthy, 90, "healthy cluster")
        while time.monotonic() < self.began + seconds:
            self.note("episode", self.zones)
            self.forgot, self.may_miss_etcd = {}, False
            self.snapshot()
            time.sleep(3)
            self.random.choices([self.lose_one_domain, self.mix_faults, self.change_sides], [1, 3, 4])[0]()
            self.repair()
            self.check()

    def keep_evidence(self) -> None:
        for name in self.running():
            self.say(f"status of {name}:\n{self.status(name)}")
        folder = tempfile.mkdtemp(prefix="forgetful-")
        for path in [*Path(self.dir).glob("*.log"), *Path(self.dir).glob("n*/*.json")]:
            shutil.copy(path, f"{folder}/{path.parent.name}-{path.name}" if path.suffix == ".json" else folder)
        Path(f"{folder}/replies.json").write_text(json.dumps(list(self.clients.replies)))
        self.say(f"the logs and the record are in {folder}; the record's clock read {self.began:.1f} at the start")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("abreast", type=os.path.abspath, help="the program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=240, help="no episode begins after this")
    parser.add_argument("--layout", help="each node's zone, or a dash for none, as in --layout=xxyz")
    parser.add_argument("--pause", type=float, default=0.003, help="seconds between the writes of one client")
    parser.add_argument("--released", type=os.path.abspath, help="the last release, which some starts then run")
    options = parser.parse_args()
    run = Run(options)
    try:
        run.perform(options.seconds)
    except Broken as broken:
        run.say(f"BROKEN: {broken}")
        run.keep_evidence()
        return 1
    finally:
        print("counts", json.dumps(run.counts), flush=True)
    print("Every promise held.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
