# case: B340 mended
"""A rolling upgrade that is rolled back leaves the follower's archive unreadable by the old program.

docs/operate/upgrading.md: "Until step 4, every node writes and sends only the old release's formats, so the old program
can read all data and all archives", and "If you run a follower, upgrade it before the nodes".

The follower is upgraded, and then one backup, the one that it follows. `finish-upgrade` is never run. The node goes
back to the old program, which must then check and restore the archive. `control` restarts that node on the old one.
"""

from typing import Any

from deploy_rig import Site, main, need, wait_for
from released import released


def scene(new: str, is_control: bool) -> tuple[object, str]:
    old = released()
    site = Site(old)
    archive = site.dir / "week-02"

    def follow(program: str, log: str) -> Any:
        follower = site.spawn(
            log, program, "--config", site.dir / "a.toml", "backup", "127.0.0.4:7000", archive, "--follow"
        )
        need(wait_for(lambda: "Following the log" in site.log(log)), "the follower did not begin")
        return follower

    def stop(follower: Any) -> None:
        follower.terminate()
        need(follower.wait(30) == 0, "the follower failed")

    site.client("a")("SET", "before", 1)
    stop(follow(old, "old-follower"))
    need(site.run("check-backup", archive)[0] == 0, "the archive was bad from the start")

    site.restart("d", old if is_control else new)
    follower = follow(new, "new-follower")
    site.client("a")("SET", "during", 1)
    stop(follower)
    site.restart("d", old)

    checked = site.run("check-backup", archive)
    restored = site.run("restore", archive, "--dir", site.dir / "restored", "--coordinator", f"file://{site.dir}/new")
    seen = [
        f"{what} exits {code}: {text.splitlines()[-1]}"
        for what, (code, text) in [("check-backup", checked), ("restore", restored)]
    ]
    return bool(checked[0] or restored[0]), "after the roll-back, " + "; ".join(seen)


main(scene)
