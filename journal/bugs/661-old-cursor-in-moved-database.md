# B661: a cursor of 0.3 starts its scan again if its database has ever moved

It is open, and is what the fix of [B610](610-old-cursor-starts-again.md) left, as its fixer noted.

## How it showed

A database had been swapped before its 2,000 keys were written. A scan that went on from half way listed 3,000: on each node, by itself, in a block and in a script.

## Cause

0.3 uses all 32 bits of a cursor. In a database that has been swapped, or flushed beside others, its cursor can equal one from before the move. So the scan starts again, once.

## Fix

None yet. To go on from such a cursor would skip keys whenever it really is from before the move.

## Test

`tests/bugs/transactions/old_cursor_starts_again.py swapped`, which is expected to fail. It passes with `control`. It makes the old cursor from a new one, and does not run 0.3.
