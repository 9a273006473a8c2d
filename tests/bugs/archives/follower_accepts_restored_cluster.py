# case: B337 mended
"""A follower says that it follows a restored cluster into an archive of the old one, and saves nothing.

archives.md: a follower exits with `it belongs to another cluster` if "the address is wrong, or the cluster has
been restored". It "can also continue a plain archive".

There are two nightly archives, with some switchovers between them. The cluster is restored from Monday's, and a
follower is started on the newest folder, Tuesday's. It prints "Following the log", adds no write, and exits with 0 when
stopped. With `control` there are no switchovers, and it is refused.
"""

import time

import archives_rig as rig

KEYS = 1000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    def must(code: int, text: str) -> None:
        if code:
            raise rig.SceneFailed(text)

    cluster, monday, tuesday = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/monday", f"{rig.ROOT}/tuesday"
    must(*rig.run(program, "backup", cluster.address(2), monday))
    for _ in range(0 if is_control else 4):
        must(*rig.run(program, "switchover", cluster.address(0)))
        time.sleep(2)
    cluster.connect(cluster.primary()).pipe([("SET", "old", n) for n in range(5 * KEYS)])
    must(*rig.run(program, "backup", cluster.address(2), tuesday))
    cluster.destroy()

    restored = rig.Cluster(program, 7000)
    must(*restored.restore(monday))
    client = restored.connect(restored.start_all().primary())
    follower = rig.Follower(program, restored.address(2), tuesday)
    rig.wait_for("the follower", lambda: follower.process.poll() or "Following the log" in follower.output())
    client.pipe([("INCR", "new")] * KEYS)
    time.sleep(3)
    code = follower.stop()
    print(follower.output())
    if code:
        return False, "the follower refused the restored cluster"
    restored.destroy()

    again = rig.Cluster(program, 7100, nodes=2)
    must(*again.restore(tuesday))
    saved = int(again.connect(again.start_all().primary())("GET", "new") or 0)
    return saved != KEYS, f"the follower said that it followed and exited with 0, and saved {saved} of {KEYS} writes"


rig.main(scene)
