# B319: a killed `--flush` run goes on from the rehearsal's data

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The run was killed while it waited for its snapshot, and was run again without `--flush`, as the manual says. It went on from the rehearsal's offset, over the tests' writes, and exited with 0.

## Cause

The rehearsal's mark stayed until the flush, and a resumed run never asked whether others had written.

## Fix

A resumed run asks that. Also, `--flush` leaves a note before it asks a server for its snapshot, which the flush deletes. A run without `--flush` that finds the note is refused.
Deleting the mark at the start was rejected: a `--flush` that was typed by mistake and interrupted would cost the copy.

**Cost.** See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/killed_flush_keeps_rehearsal.py`
- `resume::a_flush_that_was_killed_before_its_snapshot_came_is_not_forgotten`
- `resume::following_does_not_go_on_after_a_client_has_changed_the_copy`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
