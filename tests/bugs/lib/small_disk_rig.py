"""A cluster whose member c has a disk of its own, which can be resized. It needs `operator_rig.own_mounts`."""

import atexit
import os
import shutil

from zones_rig import Cluster, sh


class SmallDiskCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "c":
            sh(f"mkdir {self.dir}/c && mount -t tmpfs -o size=2G disk {self.dir}/c")
            atexit.register(os.system, f"umount -l {self.dir}/c")
        super().start(name)

    def leave_free(self, mib: int) -> None:
        sh(f"mount -o remount,size={(shutil.disk_usage(f'{self.dir}/c').used >> 20) + mib}M {self.dir}/c")
