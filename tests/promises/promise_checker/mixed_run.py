"""A run that plays faults of single nodes and of whole zones, in any order."""

import time

from . import zone_run
from .faults import Faults

NODE_FAULTS = ["kill_primary", "restart_primary_at_once", "freeze", "stutter", "isolate", "cut_one_way", "halves"]
NODE_FAULTS += ["storm", "kill_all", "switchover", "sigterm", "rebuild", "empty_disk", "damaged_disk"]
FAULTS = [*NODE_FAULTS, *zone_run.FAULTS]


class MixedRun(zone_run.ZoneRun):
    def saved_by(self, slot: int) -> bool:
        """This write makes no key and flushes nothing, so a judge need not know of it."""
        return bool(self.bed.access.ask(slot, "PUBLISH", "probe", 1, timeout=6) == 0)

    def before_pause(self) -> None:
        """Called on a settled cluster, some seconds before each fault."""

    def before_fault(self) -> None:
        """Called as each fault begins."""

    def play_faults(self) -> bool:
        player, name = Faults(self.bed, self.random), "the start"
        for _, fault in self.shuffled_faults():
            if not self.settle(name):
                return False
            self.before_pause()
            time.sleep(self.random.uniform(1.5, 2.5))
            if not (settled := self.settle(name)):
                return False
            name, self.primary = fault, settled[0]
            self.before_fault()
            self.note("fault_begins", name=fault)
            if fault in NODE_FAULTS:
                player.play(fault, self.primary)
            else:
                self.play(fault, self.settings["zones"][self.primary])
        return bool(self.settle(name))
