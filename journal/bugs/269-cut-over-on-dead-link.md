# B269: a cut-over on a silent link exits with 0 without the last writes

**Found by:** The review of 0.3.0.

## How it showed

The link to Redis fell silent, and new connections failed. At SIGTERM the import said that it had caught up, and lacked 1,000 writes.

## Cause

Any error in asking for the source's offset was taken for a user who may not run `INFO`. The import then waited a second, and took what it had for all.

## Fix

The cut-over needs the source's history and offset from a new connection, and fails if it has none after five seconds. A link that does not bring the rest is replaced once.

Requiring `INFO` was rejected, since a user with only `psync` and `replconf` worked before. Such a user asks as a new replica does: `PSYNC ? -1` is answered with the offset, and the import then hangs up.

**Cost.** For a user without `INFO`, Redis forks once more at the cut-over. Not measured.

## Test

- `tests/bugs/migration/cut_over_on_dead_link.py`
- `cut_over::a_silent_link_is_replaced_and_a_source_that_cannot_be_reached_fails_the_cut_over`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
