"""One run with the clients of keyspace_clients.py."""

import contextlib
import functools
import multiprocessing
import time

from .keyspace_clients import DATABASES, EXPIRING_DATABASE, WRITERS, KeyspaceClient, keyspace_process
from .mixed_run import MixedRun
from .run import RECOVERY_SECONDS
from .testbed import wait_for


class KeyspaceRun(MixedRun):
    def perform(self) -> None:
        self.fault_begins, self.faults_begun = multiprocessing.Event(), 0
        roles = {"writer": WRITERS, "flusher": 1, "scanner": 2, "reader": self.settings["nodes"]}
        shared = (self.folder, self.bed.access, self.settings, self.stop, self.fault_begins)
        jobs = [(role, number, *shared) for role, count in roles.items() for number in range(count)]
        self.record([multiprocessing.Process(target=keyspace_process, args=job) for job in jobs])

    def before_pause(self) -> None:
        """In the second half of the run ONCE remembers a large reply, so FLUSHALL has to work in the background."""
        if 2 * self.faults_begun >= len(self.settings["faults"]) * self.settings["rounds"]:
            for slot in self.bed.members:
                self.bed.access.ask(slot, "ONCE", "large", 1, "EVAL", "return string.rep('x', 400000)", 0)

    def before_fault(self) -> None:
        self.faults_begun += 1
        self.fault_begins.set()
        time.sleep(self.random.choice([0, 0.003, 0.01, 0.05, 0.3]))

    def read_back(self) -> None:
        """No command meets the keys that expire, so only the sweep can bring their count to zero."""

        def read(slot: int) -> bool:
            with contextlib.suppress(OSError), client.connect(slot, 60):
                if client.connection.pipeline([("SELECT", EXPIRING_DATABASE), ("DBSIZE",)]) == ["OK", 0]:
                    for database in DATABASES:
                        client.read("size", database, 0, "DBSIZE")
                        client.read("keys", database, 0, "KEYS", "*")
                    return not client.refused
            return False

        client = KeyspaceClient("operator", self.note, self.bed.access, self.settings)
        self.verify()
        time.sleep(2)  # the most that a read may be behind
        for slot in self.bed.members:
            if wait_for(functools.partial(read, slot), RECOVERY_SECONDS):
                self.note("final", node=slot, state={})
            else:
                self.note("broken", promise="sweep", text=f"n{slot} refuses reads, or still counts expired keys")
