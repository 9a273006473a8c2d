# case: B361 mended
"""A restored cluster whose coordinator loses its data during the first copies never elects a primary.

runbooks.md, etcd has lost its data: after `abreast recover`, "there is no primary until every member has started, and
then nothing is lost".

The second and third nodes are still copying the first's store (archives.md, Restoring, step 4) when the coordinator's
value is lost. No node stops, and no disk is touched. The runbook is followed. With `control` the copies have ended.
"""

import os
import shutil
import time

import archives_rig as rig
from waits import NOTHING_WAS_PUT_BACK

KEYS = 2000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    def must(code: int, text: str) -> None:
        if code:
            raise rig.SceneFailed(text)

    cluster, archive = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive"
    cluster.connect(cluster.primary()).pipe([("SET", n, os.urandom(4000)) for n in range(KEYS)])
    must(*rig.run(program, "backup", cluster.address(2), archive))
    cluster.destroy()

    restored = rig.Cluster(program, 7100, has_links=True)
    for link in restored.links:
        link.rate = 2 << 20  # so that the copies take some seconds
    must(*restored.restore(archive))
    for i in restored.nodes:
        restored.start(i)
    time.sleep(2)
    if is_control:
        restored.wait_until_serving()
    shutil.rmtree(f"{restored.dir}/coordinator", ignore_errors=True)
    must(
        *rig.run(program, "recover", "--dir", f"{restored.dir}/n0", "--coordinator", restored.url, NOTHING_WAS_PUT_BACK)
    )
    try:
        keys = restored.connect(restored.primary(40))("DBSIZE")
    except rig.SceneFailed:
        print(status := rig.run(program, "status", restored.address(0))[1])
        return True, f"no primary after 40 s, with every member running. {status.splitlines()[-1]}"
    return keys != KEYS, f"the cluster came back with {keys} of {KEYS} keys"


rig.main(scene)
