# case: B355 mended
"""One flipped bit in one backup's `store/digests.json` stops the two sound nodes.

Three nodes hold 50 MB. A backup is killed, and one bit of that file is flipped: the number of the last
`abreast trust` goes from 0 to 1. Nobody has run `trust`. The backup starts, and dies again a moment
later, as a failing machine may.

The promises (contract.md): one damaged disk is survived, and "no undamaged node has logged an error
or a differing digest"; (P39) the cluster survives one failure after another, down to two nodes.
The control starts and kills the backup without the flip.
"""

import time
from pathlib import Path

import layout
from storage_rig import Cluster, need, run, wait_for


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    cluster.fill(range(5000), size=10_000)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    primary = cluster.primary()
    damaged, sound = (primary + 1) % 3, (primary + 2) % 3
    note = Path(layout.digests(cluster.folders[damaged]))
    need(wait_for(note.exists, 10), "there is no digests.json")
    cluster.kill(damaged)
    contents = bytearray(note.read_bytes())
    need(b'"number":0' in contents, "the file has no number of a ruling")
    if not is_control:
        contents[contents.index(b'"number":0') + len(b'"number":')] ^= 1
        note.write_bytes(contents)
    cluster.start(damaged)
    wait_for(lambda: not cluster.serves(sound), 5)
    cluster.kill(damaged)
    time.sleep(2)
    if wait_for(lambda: cluster.serves(primary) and cluster.serves(sound) and cluster.primary() is not None, 60):
        blamed = [i for i in (primary, sound) if any("data differs" in line for line in cluster.log(i))]
        return bool(
            blamed
        ), f"the sound nodes serve; {len(blamed)} of them stopped for a time because their data was said to differ"
    print(cluster.command("status", primary)[1])
    reads = [str(cluster.ask(i, "STRLEN", "key:1")) for i in (primary, sound)]
    return True, f"after 60 s the node that takes writes is {cluster.primary()}, and the sound nodes answer {reads}"


run(scene)
