# B323: a run that fails as it starts hides that keys have expired

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

A run failed because Redis was at `maxclients`. The one after it named nothing and exited with 0, without a key that Redis had made lasting.

## Cause

The failed run had taken a new hold, and had not yet saved its doubt. The next took the hold as unbroken.

## Fix

A renewal never revives a broken hold. A new hold is in the same record as a mark that doubts everything, and that is narrowed once the source has told its offset.

**Cost.** None is expected. Not measured.

## Test

- `tests/bugs/migration/failed_resume_forgets_expiry.py`
- `resume::after_a_stop_commands_are_doubted_exactly_if_the_cluster_has_deleted_an_expired_key`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
