# B327: a snapshot that is taken again keeps old and deleted libraries

**Found by:** A tester of import and export, in the review of 0.3.0.

## How it showed

After a killed load, the cluster kept a library that Redis had deleted, and the old code of one that it had replaced.

## Cause

The unfinished copy was deleted with `FLUSHALL`, which keeps libraries.

## Fix

A load notes the libraries that it will add. The next run deletes those, or names the ones that the source lacks if a client may have changed them. `FUNCTION FLUSH` was rejected, since a cluster with no keys may have libraries of its own.
The first attempt failed its script: the import's own `FUNCTION LOAD` counted as a client's write. It is sent in an import's block.

**Cost.** None is expected. Not measured.

## Test

- `tests/bugs/migration/retaken_snapshot_keeps_libraries.py`
- `resume::a_snapshot_that_is_taken_again_leaves_nothing_of_the_first_unless_it_says_so`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
