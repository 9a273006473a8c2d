# B610: a cursor of 0.3 starts its scan again

Found by a review of the edits to tests and promises. [B511](511-scan-on-lagging-backup-skips-keys.md)'s fix caused it, and no release has it.

## How it showed

A scan of 2,000 keys that went on from half way listed 3,000.

## Cause

In a database that has never moved, a cursor with another mark is from 0.3, or else from a node that has seen a move which this one has not. A node could not tell which.

## Fix

It can once it has all that was acknowledged when the request came. The primary always has. A backup waits for its next heartbeat, for 0.5 s at most, and otherwise starts again.

A database that *has* been swapped, or flushed beside others, still starts such a scan again, once. 0.3 uses all 32 bits, so its cursor can equal one from before the move, and going on from that would skip keys.
The cursor is taken, the scan ends, and it lists all that stayed.

## Test

`tests/bugs/transactions/old_cursor_starts_again.py`, which fails on the build before the fix. It takes the place of the test that B511's fix removed. It runs alone, since a backup that is starved for 0.5 s rightly starts the scan again.

## Cost

One page of such a scan waits for a heartbeat, on a backup.

## Later

The fix was withdrawn once 0.3 was two releases old, since every read paid for it: see [the request's structure](../decisions/request-structure.md).
Any cursor of 0.3 may now start its scan again once, as in [B661](661-old-cursor-in-moved-database.md). So **B610 is not mended**: it is part of that limit, on purpose, and no case bears its number.
Its case is now B661's, since B661's own has a swapped database and this one does not. It checks that no key is missed, and that none is listed more than twice.
