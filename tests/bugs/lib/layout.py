"""Where a node keeps its data, as docs/reference/formats.md describes it. segments.py has the bytes of the log.

A `folder` is a node's data folder. Functions that list files also take a pattern, such as `root/n?`.
storage/layout_is_as_assumed.py checks all of this against a real node.
"""

import glob
import json
import os
from pathlib import Path

Folder = str | Path


def log(folder: Folder) -> str:
    """An archive has one too."""
    return f"{folder}/log"


def store(folder: Folder) -> str:
    return f"{folder}/store"


def pool(folder: Folder) -> str:
    """The file with the runs that the node has written itself. Values that do not compress lie in it as they are."""
    return f"{store(folder)}/pool"


def manifest(folder: Folder) -> str:
    """Each checkpoint replaces it."""
    return f"{store(folder)}/manifest"


def health(folder: Folder) -> str:
    return f"{store(folder)}/health.json"


def digests(folder: Folder) -> str:
    return f"{store(folder)}/digests.json"


def runs(folder: Folder) -> list[str]:
    """A store has these only if it was copied from another node or from an archive."""
    return archived_runs(store(folder))


def archived_runs(archive: Folder) -> list[str]:
    return sorted(glob.glob(f"{archive}/*.run"))


def segments(folder: Folder) -> list[str]:
    """Oldest first."""
    return sorted(glob.glob(f"{log(folder)}/*.log"))


def first_position(segment: str) -> int:
    return int(Path(segment).stem)


def log_begins_after(folder: Folder, position: int) -> bool:
    """False if there are no segments, so that a change of their names cannot pass for trimming."""
    return any(first_position(oldest) > position for oldest in segments(folder)[:1])


def is_trimmed(folder: Folder) -> bool:
    return log_begins_after(folder, 1)


def segments_with(folder: Folder, mark: bytes) -> list[str]:
    """Values that do not compress lie in the log as they are."""
    return [path for path in segments(folder) if mark in Path(path).read_bytes()]


def pool_mib(folder: Folder) -> int:
    """Without its holes."""
    return os.stat(pool(folder)).st_blocks >> 11


def mark_store(folder: Folder, verdict: str) -> None:
    """Has the node's next start take its store for `suspect` or `wrong`."""
    Path(health(folder)).write_text(json.dumps(verdict))
