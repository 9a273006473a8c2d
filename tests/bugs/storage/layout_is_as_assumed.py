# case: layout mended
"""A real node's files are as lib/layout.py and lib/segments.py say.

Many scripts damage, delete or measure those files. If storage changes, this fails and says what moved, where they might
go on passing without reaching their fault. Mend the two modules, and then see those scripts fail on their bugs.
"""

import json
import os
from pathlib import Path

import layout
from cluster import Cluster
from scenes import main
from segments import groups
from storage_rig import wait_for


def scene(program: str, _: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    client, folder, mark = cluster.conn(primary), f"{cluster.dir}/n{primary}", os.urandom(1000)
    assert client("SET", "mark", mark) == "OK"
    logged = [Path(path).read_bytes() for path in layout.segments_with(folder, mark[:64])]
    batches = [data[at : at + size] for data in logged for _, _, group in groups(data) for at, size, _ in group]
    facts = {
        "a value lies in a batch of the log": any(mark in batch for batch in batches),
        "the log begins at position 1": [*map(layout.first_position, layout.segments(folder))][:1] == [1],
    }

    for number in range(400):
        assert client("SET", f"photo:{number}", os.urandom(1 << 18)) == "OK"
    assert cluster.cli("verify", primary)[0] == 0  # For its checkpoint.
    assert cluster.cli("backup", primary, f"{cluster.dir}/archive")[0] == 0
    facts["a checkpoint trims the log"] = bool(wait_for(lambda: layout.is_trimmed(folder), 60))
    facts["a value lies in the pool"] = mark in Path(layout.pool(folder)).read_bytes()
    facts["the pool holds the data"] = layout.pool_mib(folder) >= 100
    facts["a store has a manifest"] = os.path.isfile(layout.manifest(folder))
    facts["a store notes its digests"] = bool(wait_for(lambda: os.path.isfile(layout.digests(folder)), 30))
    facts["an archive has runs"] = bool(layout.archived_runs(f"{cluster.dir}/archive"))

    def store_of(node: int) -> object:
        code, status = cluster.cli("status", primary, "--json")
        return code or next(it["store"] for it in json.loads(status)["members"] if it["name"] == f"n{node}")

    suspect, wrong = (node for node in range(3) if node != primary)
    for node, verdict in (wrong, "wrong"), (suspect, "suspect"):
        cluster.kill(node)
        layout.mark_store(f"{cluster.dir}/n{node}", verdict)
        cluster.start(node)
        if verdict == "wrong":
            facts["a wrong store is replaced by runs"] = bool(
                wait_for(lambda: layout.runs(f"{cluster.dir}/n{wrong}"), 60)
            )
            cluster.ready(60)
    facts["a store can be marked suspect"] = bool(wait_for(lambda: store_of(suspect) == "suspect", 30))
    untrue = [fact for fact, holds in facts.items() if not holds]
    return bool(untrue), f"of {len(facts)} facts, these do not hold: {untrue}"


if __name__ == "__main__":
    main(scene)
