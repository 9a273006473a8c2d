# case: B503 mended
"""`accept-loss --yes` on the only running node fails with "see the status". It takes effect whenever a second node
starts, which may be days later, and `status` says nothing of that.

Usage: script ABREAST [control]

The control leaves `--yes` out, and `status` must not speak of an accepted loss. Nor may it after a restart.
"""

import time

from cluster import Cluster
from scenes import NoScene, main


def start_alone(cluster: Cluster, node: int) -> None:
    cluster.start(node)
    deadline = time.monotonic() + 30
    while "accept the loss" not in cluster.cli("status", node)[1]:
        if time.monotonic() > deadline:
            raise NoScene("no loss is offered")
        time.sleep(0.1)


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    lone = (cluster.ready() + 1) % 3
    for node in (lone, (lone + 1) % 3, (lone + 2) % 3):
        cluster.kill(node)
    start_alone(cluster, lone)
    cluster.cli("accept-loss", lone, *([] if is_control else ["--yes"]))
    is_shown = "a loss has been accepted" in cluster.cli("status", lone)[1]
    cluster.kill(lone)
    start_alone(cluster, lone)
    stays = "a loss has been accepted" in cluster.cli("status", lone)[1]
    return is_shown == is_control or stays, f"status shows the pending loss: {is_shown}; after a restart: {stays}"


main(scene)
