# B450: after the source's `FLUSHALL`, a resumed import keeps deleted libraries

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

The second run ignored the source's `FUNCTION FLUSH`, and exited with 0. It was right on 0.3.0.

## Cause

The fix of [B314](314-follow-destroys-own-keys.md) notes the source's libraries in a table that `FLUSHALL` deletes, though it keeps libraries. The note of the import's claim went too.

## Fix

The block writes the first note again after the flush. The cluster writes the second only when another writer comes.

**Cost.** None is expected. Not measured.

## Test

`tests/bugs/migration/source_flush_forgets_libraries.py`, which the tester saw fail.
