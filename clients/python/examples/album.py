"""Adds pictures to an album until Ctrl-C. Kill the primary meanwhile, and it carries on.

    python album.py 127.0.0.1:7000
"""

import itertools
import sys
import time

import abreast


def add_picture(session: abreast.Session, album: str, picture: int, caption: str) -> None:
    """Executing the same block again does not run it twice."""
    block = session.block()
    block.hset(f"picture:{picture}", mapping={"album": album, "caption": caption})
    block.zadd(f"album:{album}:pictures", {picture: picture})
    while True:
        try:
            block.execute()
            return
        except (abreast.UncertainWrite, abreast.Unavailable) as error:
            print(f"Trying again: {error}", file=sys.stderr)


def show_album(session: abreast.Session, album: str) -> str:
    """The count and the newest picture come from one prefix, on a backup, so they agree."""
    key = f"album:{album}:pictures"
    (count, [newest]), position = session.block().zcard(key).zrevrange(key, 0, 0).execute()
    caption = session.hget(f"picture:{newest}", "caption").value
    return f"{count} pictures at position {position}, the newest: {caption}"


def main() -> None:
    with abreast.Cluster(sys.argv[1:] or ["127.0.0.1:7000"], decode_responses=True) as cluster:
        first = cluster.session().zcard("album:holiday:pictures").value + 1
        for picture in itertools.count(first):
            upload = cluster.session()
            add_picture(upload, "holiday", picture, f"Day {picture}")
            # The next page view may reach another server. A cookie takes the position there.
            cookie = upload.position
            print(show_album(cluster.session(cookie), "holiday"), flush=True)
            time.sleep(0.02)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass
