# B584: a log that was begun anew was given up when the primary was down

Found by a tester of the second fix of [B102](102-no-store-no-writes.md), which caused it. No release had that fix.

## How it showed

A backup began its log anew and confirmed writes. The primary was killed. After 5 s the backup set that log aside and counted as having lost data.
No primary was then elected without `accept-loss`, whichever node returned, though no disk was harmed.

## Cause

The way back to a node's own store was made for a log that had confirmed nothing. It was taken as soon as no store that reaches the log answered.

## Fix

A trusted node goes back only if other nodes answer, and none of them reaches its log.

## Test

`tests/bugs/disk_space/new_log_is_given_up.py`, also with `other`. The tester saw both fail without the fix.

## Cost, and what remains

Both by reading, and not tried:

- A trusted node that hears nobody does not go back, so another member must run before its old store can be used.
- A node that restarts is not trusted, and still goes back. So does one that hears only members that do not reach its log.
