# case: B335 mended
"""A restore to a time has a FLUSHALL that was sent 0.2 s after that time.

archives.md: `--until TIME` restores the state "with every write that was acknowledged before that time, and none
that was sent after it. Times are by the cluster's clock, to the millisecond".

All clocks are right. The links between the nodes hold their bytes up for 0.4 s, once, as after a few lost packets. That
is too short for a failover. Meanwhile a client reads TIME from the primary, waits 0.2 s, and sends FLUSHALL. The
archive is restored to the time that it read. With `control` the links are not held up.
"""

import time

import archives_rig as rig

KEYS = 1000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000, has_links=True).create(), f"{rig.ROOT}/archive"
    primary = cluster.primary()
    client = cluster.connect(primary)
    follower = rig.Follower(program, cluster.address(2), archive).wait_until_following()
    client.pipe([("SET", f"key:{n}", n) for n in range(KEYS)])
    time.sleep(2)

    for link in cluster.links:
        link.delay = 0 if is_control else 0.4
    time.sleep(0.18)
    point = rig.cluster_time(client)
    time.sleep(0.2)
    sent = rig.cluster_time(client)
    for link in cluster.links:
        link.delay = 0
    if (reply := client("FLUSHALL")) != "OK":
        raise rig.SceneFailed(f"FLUSHALL got {reply}")
    time.sleep(2)
    follower.stop()
    print(rig.run(program, "check-backup", archive)[1])
    cluster.destroy()

    restored = rig.Cluster(program, 7100, nodes=2)
    code, text = restored.restore(archive, "--until", rig.rfc3339(point))
    print(text)
    if code:
        return False, "the restore was refused"
    keys = restored.connect(restored.start_all().primary())("DBSIZE")
    return keys != KEYS, (
        f"FLUSHALL was sent after TIME gave {rig.rfc3339(sent)}. Restored to {rig.rfc3339(point)}, "
        f"{(sent - point) * 1000:.0f} ms earlier, the cluster has {keys} of {KEYS} keys"
    )


rig.main(scene)
