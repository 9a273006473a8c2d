# B477: a read behind a write silently deletes a key that the source has renewed

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

While a follower lagged, three keys passed their old deadlines. A client read each behind a write, in a pipeline, a block and a script. All were missing after a cut-over with exit code 0, as on 0.3.0.

## Cause

Such a read runs in a view that can write, and deletes the expired key. In database 0 only write commands were observed, so the deletion was not listed. The fix of B421 had missed this.

## Fix

Any command in a view that can write is observed while an import watches. The source's renewal is then named, and the exit code is 1. The key was still deleted.

**Cost.** Those reads take the slower path during an import. Not measured.

## The rest

While an import watches, a command that only reads is shown a view that cannot write, so the key stays for its renewal.
A transaction that finds a key expired and writes nothing then logs its time, if the log has not reached that deadline. Otherwise a backup would show the key at the position of the reply.

## Test

`tests/bugs/migration/pipelined_read_deletes_held_key.py`, which the tester saw fail. It then passed any exit code but 0. It demands that the keys stay, and so failed again before the second fix.
