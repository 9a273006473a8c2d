# B655: with Sentinels on its master, no cut-over from a replica succeeds

**Found by:** A tester of the fixes to import.

## How it showed

The master could not be asked, and three Sentinels' hellos left no idle second. Each cut-over exited with 1. It came with B605's fix.

## Cause

That fix takes every movement of the offset for a write.

## Fix

Any movement counts as news, but only the replica's count of changes as a write. No tester has seen this fix.

## Test

`tests/bugs/migration/sentinels_block_cut_over.py`, which its finder saw fail twice.
