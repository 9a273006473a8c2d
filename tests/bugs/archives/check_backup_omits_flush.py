# case: B339 mended
"""`check-backup` does not list the mistaken FLUSHALL, and does not say that its list is cut short.

archives.md, Undoing a FLUSHALL, step 3: "Find the flush", with `check-backup`. P202: it "lists exactly the flushes
in an archive".

After the FLUSHALL, a job goes on filling and flushing its scratch database, twenty times. An operator who restores to
just before the first flush that is listed gets none of the data back. With `control` the job does so three times.
"""

import re

import archives_rig as rig


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive"
    primary = cluster.primary()
    client = cluster.connect(primary)
    follower = rig.Follower(program, cluster.address(primary), archive).wait_until_following()
    client.pipe([("SET", f"key:{n}", n) for n in range(1000)])
    mistake, _ = client("AT", 0, 0, "FLUSHALL")
    client("SELECT", 1)
    for _ in range(3 if is_control else 20):
        client.pipe([("SET", "scratch", 1), ("FLUSHDB",)])
    follower.stop()

    code, text = rig.run(program, "check-backup", archive)
    print(text)
    if code:
        raise rig.SceneFailed("check-backup failed")
    listed = [int(position) for position in re.findall(r"Record (\d+)", text)]
    is_missing = mistake not in listed
    return is_missing, f"the FLUSHALL at {mistake} is {'not ' * is_missing}among the {len(listed)} flushes listed"


rig.main(scene)
