# B413: a full backup that took no log counted as able to stand in for a member that was being removed

Found by a tester of the core, on 0.3.0.

## How it showed

With zones a, a, b, b and b2 full, `member remove b1` stopped all writes for 10 s.

## Cause

The state machine did not know that b2 took no log. And b2 went on leaving the log to b1, which could not leave until b2 had caught up.

## Fix

The primary's readings say which backups take no log, and a removal does not rely on one. A full backup also does not leave the log to a member whose disk is stuck, which is from reading.

## Test

`full_backup_counts_as_healthy.py`.

## Cost

None.
