# B20: a restart forgot a digest that had not been compared

## How it showed

In `tests/bugs/restart_forgets_differing_digest.py`, a backup checkpoints a wrong value and restarts before the primary has finished that checkpoint. It went on serving the value.

## Cause

Digests were only in memory.

## Fix

The last 64 change digests are in the checkpoint's metadata, and so are saved in the same atomic step as the objects. State digests go to `store/digests.json`, within a tenth of a second.
A node announces a disputed digest however old it is, so one that was down for long is still compared.

A copy has its source's digests. It is judged by them, since it has the same faults, but it bears nobody out with them.
`trust` records up to where they no longer count, or a restart would overturn the operator.

## Test

`a_digest_that_nobody_could_compare_yet_outlasts_a_restart` (cluster) holds the primary's checkpoint with a lock, and fails without the saved digests.
`digests/tests.rs` has the long absence, the copy and the operator.

## Cost

The manifest grows by about 6 KiB, with no more syncs. `digests.json` is written about twice for each slice. Not measured.
Format: `recent` in the metadata, and a new file; both may be absent. Protocol: version 7.

## What remains

After its start the node may serve until it has heard the others' digests and, if only the primary differs from it, until its audit ends (B21).
If it was down for over 4,096 checkpoints, or for over 64 while every other node restarted too, only the scrub finds the value.
