# B402: a cut-over from a replica that has lost its master exits with 0

**Found by:** A tester of import and export, by reading, in the review of 0.3.0. The test below first showed it.

## How it showed

The source was a Redis replica whose link was down. The import said that it had caught up, without the master's last write.

## Cause

The cut-over read only the offset from `INFO`.

## Fix

It fails unless `master_link_status` is absent or `up`. So does reading key by key. Redis itself refuses a snapshot in that state.

**Cost.** None is expected. Not measured.

## Test

- `cut_over::a_replica_that_has_lost_its_master_is_no_source_to_cut_over_from`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
