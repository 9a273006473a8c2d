#!/usr/bin/env python3
# case: B411 mended
"""The nodes advertise host names, as any that listens on 0.0.0.0 does, and the name server goes silent. The operator
starts with `abreast status`, on a numeric address. It has the node's report at once, but prints nothing until it has
looked up every member's name, one after another: 10 s for each member and name server.
Should: it answers within seconds.
usage: status_waits_for_name_server.py ABREAST [control]   (control: the name server answers)"""

import os
import subprocess
import sys
import time

from name_servers import name_of, start_name_servers
from zones_rig import HERE, Cluster, main


class Named(Cluster):
    def spawn(self, name: str, command: list[str]) -> "subprocess.Popen[bytes]":
        return super().spawn(name, [*command, "--advertise", f"{name_of(self.host(name))}:7000"])


def scene(binary: str, control: bool) -> tuple[bool, str]:
    (server,) = start_name_servers(HERE)
    cluster = Named(binary, dict.fromkeys("abcd"))
    cluster.settle()
    if not control:
        server.set()
    began = time.monotonic()
    code, _ = cluster.cli("status", "a", timeout=50)
    took = time.monotonic() - began
    return code != 0 or took > 15, f"status exited with {code} after {took:.1f} s"


if "HAS_OWN_MOUNTS" not in os.environ:
    os.environ["HAS_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
main(scene)
