"""What the scripts of tests/bugs share: a cluster of three nodes, and the exit codes."""

import sys
from collections.abc import Callable
from typing import Any, NoReturn

import cluster

IS_CONTROL = sys.argv[2:] == ["control"]


def finish(code: int, text: str) -> NoReturn:
    print(text)
    sys.exit(code)


def run(scene: Callable[[cluster.Cluster, int], tuple[object, str]], **options: Any) -> None:
    """Runs `scene(nodes, primary)`, which returns whether the bug showed, and what it saw."""
    try:
        nodes = cluster.Cluster(sys.argv[1], 7400, **options)
        primary = nodes.ready()
        if primary is None:
            finish(2, "no primary was elected")
        showed, text = scene(nodes, primary)
    except Exception as error:
        finish(2, f"could not set the scene: {error!r}")
    finish(1 if showed else 0, text)
