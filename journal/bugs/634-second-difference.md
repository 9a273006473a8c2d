# B634: a full backup asked for a second difference just after it had installed one

A lead of a tester of the fixes to disks. The fix of [B48](048-full-backup-stays-out.md) caused it, and no release has it.

## How it showed

The backup served, but showed as rebuilding, so `verify` failed, and the primary read all its data again.

## Cause

Until its merges have run, such a node is still out of room, and its store still seems larger than the primary's.

## Fix

After a difference, a node asks for none for 4 s, or while merges are due and fit.

## Test

`full_backup_never_sees_deletions.py beyond settles`. The build before asked again in 2 runs of 3. It is a race with the merges, so the case is only a guard.

## Cost

None.
