# B661: a cursor of 0.3 starts its scan again if its database has ever moved

It is a limit, since `SCAN` may repeat keys, in Redis too. It is what the fix of [B610](610-old-cursor-starts-again.md) left, as its fixer noted.

## How it showed

A database had been swapped before its 2,000 keys were written. A scan that went on from half way listed 3,000: on each node, by itself, in a block and in a script.

## Cause

0.3 uses all 32 bits of a cursor. In a database that has been swapped, or flushed beside others, its cursor can equal one from before the move. So the scan starts again, once.

## Fix

None is safe. An attempt was built: in a database that has moved once, go on from any cursor that lacks the mark of its first space, since only 0.3 can have given that out.
It passed this bug's script. It was then tried across a rolling upgrade from the real 0.3.0, with 2,000 keys and a scan that was half done, once each:

| 0.3.0 swapped the database | without the attempt | with it |
| --- | --- | --- |
| before the scan began | 3,008 listed, none missed | 2,000 listed, none missed |
| after its first page | 3,025 listed, none missed | 1,956 listed, **392 missed** |

The two histories can leave the same data and the same cursor, and 0.3 records nothing of when it gave one out. So no rule can tell them apart.
Starting again repeats keys, which `SCAN` may do in Redis too, and going on misses some. The attempt was dropped.

## Test

`tests/bugs/transactions/old_cursor_starts_again.py swapped` checks that no key is missed, and that none is listed more than twice. It makes the old cursor from a new one, and does not run 0.3.
Without `swapped` it does so for a database that has never moved, which was B610's scene. `control` demands each key once from a cursor of this release.
