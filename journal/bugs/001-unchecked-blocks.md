# B1: damage that no check read spread to every node

Found by the review of a240445.

## How it showed

One bit was flipped in an archive, in a block of a collection that had been deleted. It passed `check-backup`, `restore`, both transfers and `verify`.
One `HGET` of that member then made every node set its store aside (`tests/bugs/digests/unchecked_block_spreads_to_all_nodes.py`).

## Cause

Every check was a scan of the live objects, which passes over the blocks beneath a clear. A lookup read the member's block first, and only then asked whether a newer run had cleared the key.
The later rounds of a transfer read no block at all.

## Fix

- A lookup asks about the clear first. It now reads nothing that a scan passes over, so a folder that already has such damage keeps answering.
- `Snapshot::check` reads every byte of every run against its checksums (`engine/src/lsm/check.rs`). Each digest of a range makes it, so `verify`, the scrub, `check-backup`, `restore`
  and a transfer's first round do. A later round checks the files that it brought.
- The check only marks the run, and compaction merges a marked run first. Whether the damage matters is left to the scan and the merge: they fail if they need the bytes, and the store is then set aside as before.
- A receiver takes no copy with any damage. Its sender then checks its own store, and waits for the rewrite. `backup` waits too, and takes a new point.
- `check-backup` fails on harmless damage, and says that the archive can be restored. `restore` rewrites its copy. Refusing would have cost an operator the only archive for a bit that nothing needs.

## Test

In `engine/tests/engine/damage.rs`: `a_check_meets_a_flipped_byte_anywhere_in_a_run` and `a_run_is_rewritten_if_no_object_depends_on_its_damage`.
`damage_in_a_deleted_collection_is_reported_and_is_not_restored` in `abreast/tests/backup.rs`, and `damage_that_a_later_round_brings_is_not_installed` in `cluster/tests/cluster/room.rs`.
Each failed with the fix taken out.

## Cost

`verify`, the scrub and the checks of a copy read their range twice, once only for checksums. A later round reads what it brought. Not measured.
A transfer that meets harmless damage starts again after the rewrite. No format or message has changed.

## What remains

A merge reads the first and last blocks of a deleted collection, which other keys may share, and the blocks of members that were deleted one by one. It cannot tell what a damaged one held, so that node takes a new copy.
Every check has always met such damage, so it does not spread.

## Attack

An independent review flipped 3,000 single bits in an archive that had deleted collections, replaced large values, deleted members and long fields. `check-backup` failed for every one in a run or the manifest.
`restore` refused 2,568 of the archives and rewrote 427, and none of those kept the damaged run. The other five are under [B12](012-unrestorable-archive.md).

It then flipped 138 bits in the pools, runs and manifests of a running cluster of three, mostly the primary's, and in 87 of those rounds emptied another node at the same time.
Every round ended with `verify` passing and with the right answers on all nodes, those for deleted members too. Three times a node's process had exited, and was started again; why was not looked into.

Damage in a block that a merge needs is refused by every check, so no copy shares it. A rewrite that finds the disk full is a merge like any other ([B46](046-unfit-merge-ends-checkpoints.md)). A crash during `restore` was not staged. Nothing was changed.
