# B50: a rotten index on the primary blocked every rebuild

Found by the review of a240445.

## How it showed

With one bit flipped in a run's index on the primary's disk, `verify` passed, and every copy was refused by its receiver, for ever (`tests/bugs/digests/rotten_index_blocks_every_rebuild.py`).

## Cause

A node read an index only at its start. Told that its copy was damaged, the sender looked with the index in its memory, found nothing, and sent the same bytes again.

## Fix

The check of [B1](001-unchecked-blocks.md) reads the index on disk too: in `verify`, in the scrub's first slice of each partition, and after a copy was refused.
The run is rewritten from its blocks and the index in memory, and the manifest is saved at once, since a start would fail on the old run. The node goes on serving.

## Test

`a_run_with_a_rotten_index_is_rewritten_by_verify_for_an_archive_and_for_a_rebuild` in `cluster/tests/cluster/strain.rs`, and the engine's tests of B1, which flip the index too. They failed with the check taken out.

## Cost

A pass of the scrub also reads the indexes, about three bytes an object. Not measured.

## What remains

A node that restarts before the rewrite has no index to read the run with, and takes a new copy, as it did before.

## Attack

The review of [B1](001-unchecked-blocks.md) also flipped bits in the runs and manifests of running primaries, and rebuilt a node from them. No rebuild was blocked. Nothing was changed.
