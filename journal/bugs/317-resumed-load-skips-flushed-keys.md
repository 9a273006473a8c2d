# B317: a resumed load skips keys that were deleted meanwhile

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

After Ctrl-C and `FLUSHDB`, the second run left out the 60,480 keys of the first, and exited with 0.

## Cause

A load went on if the cluster had at least as many keys as it had written, and lacked the rest.

## Fix

It goes on only if the cluster lists all that clients have written, and none of that is in the snapshot. Otherwise it starts again, with the usual check for clashes. Clients' `FLUSHDB`, `SWAPDB` and changes of libraries, which the sole writer had missed, end that list.

**Cost.** See [the redesign](../decisions/import-goes-on-only-on-proof.md).

## Test

- `tests/bugs/migration/resumed_load_skips_flushed_keys.py`
- `resume::a_load_goes_on_only_if_no_client_has_touched_its_keys`
- `resume::following_does_not_go_on_after_a_client_has_changed_the_copy`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
