# case: B621 mended
"""`check-backup` misses a changed digit in `backup.json`, and names no position if `log/state.json` is damaged.

With another cluster's id in `backup.json`, the archive passed for whole, and no follower could go on with it.
Promises: "`check-backup` notices damage" (P70), and "names the last good position" (archives.md).
"""

import re
from pathlib import Path

from archives_rig import ROOT, Cluster, Follower, main, run


def scene(program: str, _: bool) -> tuple[bool, str]:
    cluster, archive = Cluster(program, 7000, nodes=2).create(), f"{ROOT}/archive"
    follower = Follower(program, cluster.address(1), archive).wait_until_following()
    written = cluster.connect(cluster.primary())("AT", 0, 0, "SET", "key", 1)[0]
    follower.stop()

    def check_with_other_cluster_in(name: str) -> tuple[int, str]:
        path = Path(archive, name)
        path.write_text(re.sub(r'("cluster":\d*)(\d)', lambda it: f"{it[1]}{int(it[2]) ^ 1}", path.read_text()))
        return run(program, "check-backup", archive)

    code, text = check_with_other_cluster_in("backup.json")
    if not code or "backup.json" not in text:
        return True, text
    Follower(program, cluster.address(1), archive).wait_until_following().stop()
    code, text = check_with_other_cluster_in("log/state.json")
    if not code or not (named := re.search(r"up to position (\d+)", text)) or int(named[1]) < written:
        return True, text
    code, text = Cluster(program, 7200).restore(archive, "--until", named[1])
    return code != 0, text


if __name__ == "__main__":
    main(scene)
