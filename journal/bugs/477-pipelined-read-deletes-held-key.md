# B477: a read behind a write silently deletes a key that the source has renewed

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

While a follower lagged, three keys passed their old deadlines. A client read each behind a write, in a pipeline, a block and a script. All were missing after a cut-over with exit code 0, as on 0.3.0.

## Cause

Such a read runs in a view that can write, and deletes the expired key. In database 0 only write commands were observed, so the deletion was not listed. The fix of B421 had missed this.

## Fix

Any command in a view that can write is observed while an import watches. The source's renewal is then named, and the exit code is 1. **The key is still deleted.** Keeping it would be better, and was not built.

**Cost.** Those reads take the slower path during an import. Not measured.

## Test

`tests/bugs/migration/pipelined_read_deletes_held_key.py`, which the tester saw fail.
