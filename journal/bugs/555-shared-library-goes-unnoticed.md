# B555: an import does not notice the loss of a library that was there already

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). 0.3.0 has it too.

## How it showed

Two followed servers had the same library. The first flushed it, and the second's import said nothing.

## Cause

An import skipped a library that the cluster had, and did not note that its copy relied on it.

## Fix

It is noted as shared, and then counts as any part of the copy that somebody else writes: the cut-over lists it, and a second run is refused. Sparing it at the first source's flush was not built.

**Cost.** A shard's follower cannot be resumed if another shard changed their library while it was down.

## Test

`tests/bugs/migration/shared_library_goes_unnoticed.py`, which was seen to fail without the fix.
