# B312: a cut-over misses the writes of a Redis that has failed over behind its address

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

The old master kept its connections, and the application wrote to the new one. The import exited with 0 without that write.

## Cause

The cut-over dropped the history of the offset that it was told. The old master's `PING`s carried the link's offset past the new master's.

## Fix

Bytes count only if the link is on the history that the source's address gives. Otherwise the link is replaced, and the new master either continues or makes the import fail.

**Cost.** None is expected. Not measured.

## Test

- `tests/bugs/migration/cut_over_after_address_moved.py`
- `cut_over::the_offset_of_another_history_does_not_show_that_the_cluster_has_caught_up`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
`cut_over::the_cut_over_takes_the_writes_of_the_server_that_has_the_address_by_then` checks that this is no refusal. It passes on 0.3.0 too, since its old master sends no `PING`s.
