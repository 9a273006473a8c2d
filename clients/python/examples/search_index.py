"""Keeps an index of the pictures' captions: it scans them once, and then follows their changes.

    python search_index.py 127.0.0.1:7000

Run album.py beside it, and kill any node meanwhile.
"""

import contextlib
import sys

import abreast

PATTERN = "picture:*"


def refresh(index: dict[str, str], session: abreast.Session, key: str) -> None:
    """Indexes the key's present value, so doing this twice does no harm."""
    caption = session.hget(key, "caption").value
    if caption is None:
        index.pop(key, None)
    elif index.get(key) != caption:
        index[key] = caption
        print(f"{len(index)} pictures, with {key}: {caption}", flush=True)


def scan_and_follow(cluster: abreast.Cluster) -> None:
    """Builds an index and keeps it current, until the database is flushed."""
    index: dict[str, str] = {}
    # The position comes first, so whatever changes during the scan is in the feed.
    changes = abreast.Changes(cluster, match=PATTERN)
    session, cursor = cluster.session(changes.position), None
    while cursor != 0:
        cursor, keys = session.scan(cursor or 0, match=PATTERN, count=1000).value
        for key in keys:
            refresh(index, session, key)
    for position, keys in changes:
        if keys is None:
            return
        for key in keys:
            # Any node may answer, once it has this record.
            refresh(index, cluster.session(position), key)


def main() -> None:
    addresses = sys.argv[1:] or ["127.0.0.1:7000"]
    with abreast.Cluster(addresses, timeout=60, decode_responses=True) as cluster:
        while True:
            try:
                scan_and_follow(cluster)
            except abreast.Trimmed as error:
                print(f"Scanning again: {error}", file=sys.stderr)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
