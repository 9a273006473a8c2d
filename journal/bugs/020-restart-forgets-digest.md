# B20: a restart forgot a digest that had not been compared

Found by the review of a240445.

## How it showed

In `tests/bugs/digests/restart_forgets_differing_digest.py`, a backup checkpoints a wrong value and restarts before the primary has finished that checkpoint. It went on serving the value.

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

If it was down for over 4,096 checkpoints, or for over 64 while every other node restarted too, only the scrub finds the value.

## Attack

A restarted node served the value until its audit had ended, though it had heard that its digest was contradicted. `restart_forgets_differing_digest.py watch` shows that, and failed before this change.
Digests are now the first note on a control connection. A store that is opened with a contradicted checkpoint takes no lease and no freshness until an audit has upheld it, or has proved impossible.
So a right node that starts in the middle of a dispute begins to serve later, by one audit at most. One that serves already goes on, and nothing waits while digests agree.

A `digests.json` that could not be written, as on a full disk, was not tried again until it changed. Now it is, ten times a second. That was found by reading, and has only a unit test.

`plant` in the cluster's `scrub.rs` now writes `overruled`. It builds its store as one checkpoint of the whole log, whose saved digest is unlike any other node's, and would give away
what is meant to be a fault at rest. The tests that use it assert what they did, and must still find the value by comparing the state.

`the_scrub_keeps_its_place_across_elections_and_restarts` failed in 2 runs of 40. By reading, it could take the first epoch's slice for the second's, and kill the nodes before that had matched.
It now waits for the pass first, and asserts what it did. It then passed 200 runs of 200.
