#!/usr/bin/env python3
# case: B410 mended
"""The first of two name servers is down, so each lookup succeeds after the resolver's usual 5 s. Nodes start and
serve. But the operator's commands count the lookup against their time limits, so they fail every time: `recover`
says that etcd did not answer, and `verify` that the node cannot be reached.
Should: they work, 5 s later.
usage: slow_lookup_fails_every_tool.py ABREAST [control]   (control: both name servers answer)"""

import os
import socket
import sys

from name_servers import name_of, start_name_servers
from zones_rig import HERE, Cluster, NoScene, main


def scene(binary: str, control: bool) -> tuple[bool, str]:
    first, _ = start_name_servers(HERE, "10.77.0.2")
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    cluster.settle()
    if not control:
        first.set()
    if socket.gethostbyname(name_of(HERE)) != HERE:
        raise NoScene("names are not found")
    url = cluster.url.replace(HERE, name_of(HERE))
    outcomes = {
        "verify": cluster.run("verify", f"{name_of(cluster.host('a'))}:7000"),
        "recover": cluster.run("recover", "--coordinator", url, "--dir", f"{cluster.dir}/a"),
        "init": cluster.run("init", "--coordinator", f"{url}-2", "--members", f"a={HERE}:7101,b={HERE}:7102"),
    }
    failures = [f"{command}: {said}" for command, (code, said) in outcomes.items() if code != 0]
    return bool(failures), "\n".join(failures) or "every command worked"


if "HAS_OWN_MOUNTS" not in os.environ:
    os.environ["HAS_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
main(scene)
