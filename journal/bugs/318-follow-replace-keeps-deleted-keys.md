# B318: `--follow --replace` keeps keys that the source has deleted

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The import was killed, and the backlog ran out. The same command took a new snapshot and exited with 0. The cluster kept 1,000 deleted keys.

## Cause

`--replace` lifted the refusal to go on without the backlog, and a snapshot deletes nothing.

## Fix

The refusal holds with `--replace` too. Taking the snapshot and exiting with 1 was rejected: a service manager that restarts a forgotten import would overwrite a live cluster.

A load that was killed had the same flaw. It saves its snapshot's names if the cluster has keys. The next run deletes those that the new snapshot lacks, or names them if a client may have written them.

**Cost.** See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/follow_replace_keeps_deleted_keys.py`
- `resume::replace_does_not_make_up_for_a_backlog_that_has_run_out`
- `resume::a_snapshot_that_is_taken_again_leaves_nothing_of_the_first_unless_it_says_so`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
