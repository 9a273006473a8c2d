"""The waits by which a cluster keeps its fault model (docs/reference/contract.md), and the operator's word that ends
them.

It works with any rig that has `cli(command, node, *words)`.
"""

import contextlib
import threading
import time
from collections.abc import Iterable
from typing import Any

from scenes import NoScene

NOTHING_WAS_PUT_BACK = "--nothing-was-put-back"

# What `status` says in each wait.
NO_WITNESS = "neither a second backup nor the coordinator keeps up with the primary, so writes are refused"
UNHEARD = "only they would know if the coordinator has been rolled back"
RECOVERED = "has lost its record of the newest writes"
LOST_DATA = "lost data that may have had no other copy"
OLDER_STATE = "the coordinator holds an older state"


def says(cluster: Any, node: Any, reason: str, seconds: float = 30) -> bool:
    """Whether the node's `status` comes to give that reason. If not, this prints what it says instead."""
    end = time.monotonic() + seconds
    while reason not in (status := cluster.cli("status", node)[1]):
        if time.monotonic() > end:
            print(f"`status` never said `{reason}`:\n{status}")
            return False
        time.sleep(0.2)
    return True


def resumes(cluster: Any, node: Any, reason: str, seconds: float = 30) -> bool:
    """Whether the cluster waits for that reason, and goes on once an operator confirms that nothing was put back."""
    if not says(cluster, node, reason, seconds):
        return False
    code, said = cluster.cli("resume", node, NOTHING_WAS_PUT_BACK)
    print("resume:", said)
    return code == 0 and "Resumed" in said


def go_on_without_the_others(cluster: Any, node: Any) -> None:
    """For a scene that starts only some of the members. The word is given as soon as the node answers."""
    end = time.monotonic() + 40
    while (outcome := cluster.cli("resume", node, NOTHING_WAS_PUT_BACK))[0] != 0:
        if time.monotonic() > end:
            raise NoScene(f"the cluster did not go on without the members that are away: {outcome[1]}")
        time.sleep(0.02)


def confirm_when_asked(cluster: Any, nodes: Iterable[Any]) -> None:
    """An operator stands by, to confirm a recovered value. Only what the nodes find out can then stop the cluster."""

    def is_confirmed(node: Any) -> bool:
        with contextlib.suppress(Exception):  # The node may be frozen, or the script at its end.
            is_asked = RECOVERED in cluster.cli("status", node, timeout=2)[1]
            return is_asked and cluster.cli("resume", node, NOTHING_WAS_PUT_BACK)[0] == 0
        return False

    def stand_by(asked: list[Any]) -> None:
        while not any(map(is_confirmed, asked)):
            time.sleep(0.2)

    threading.Thread(target=stand_by, args=[list(nodes)], daemon=True).start()
