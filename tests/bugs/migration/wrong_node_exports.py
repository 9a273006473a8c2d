# case: B635 mended
"""A node whose data has just gone wrong exports it with exit code 0.

usage: wrong_node_exports.py ABREAST [control]

An export has every node digest its data, but did not wait for the results. Here the others are a little slower.

In the control no value is changed.
"""

import signal
import threading
from pathlib import Path

from moving_rig import IS_CONTROL, new_cluster, no_scene, verdict, wait_for
from wrong_value import RIGHT, flip

nodes, cluster = new_cluster()
primary = nodes.primary()
victim, other = (node for node in range(3) if node != primary)
cluster("SET", "balance", RIGHT)
if not wait_for(lambda: nodes.conn(victim)("GET", "balance") == RIGHT):
    no_scene("the value has not arrived")
if not IS_CONTROL:
    flip(nodes.p[victim].pid)
nodes.p[other].send_signal(signal.SIGSTOP)
threading.Timer(0.3, nodes.p[other].send_signal, [signal.SIGCONT]).start()
for node in victim, primary:
    file = Path(nodes.dir, f"{node}.rdb")
    code, said = nodes.cli("export", node, str(file))
    may_fail = node == victim and not IS_CONTROL
    if not may_fail if code else RIGHT not in file.read_bytes():
        verdict(True, f"n{node} exits with {code}: {said}")
    nodes.ready()
verdict(False, "no wrong value was exported, and the primary exported the right one")
