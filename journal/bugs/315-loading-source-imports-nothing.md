# B315: a source that is loading is imported as an empty one

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

From a restarted node of 0.2 that answered `LOADING`, the import copied 0 of 1,000 keys, went ahead with `--flush`, and exited with 0.

## Cause

The databases came from `INFO`, where such a node lists none. Its errors to the other requests were taken for missing commands.

## Fix

Only `NOPERM`, or an error that says that a command is unknown or disabled, means that it is missing. `INFO` counts only between two `SCAN`s that succeed, and only if it has its section on the keyspace. It is read again after each database.

**Cost.** None is expected. Not measured.

## Test

- `sources::a_source_that_does_not_serve_yet_is_not_taken_for_an_empty_one`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`. The tester's script needs 0.2's program, which CI lacks. It passes.
