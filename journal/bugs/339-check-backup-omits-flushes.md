# B339: `check-backup` listed only the last 20 flushes

Found by a tester of archives, in the review of 0.3.0.

## How it showed

After a mistaken `FLUSHALL`, a job flushed its scratch database 20 times. The list had those, and no sign of the one that mattered.

## Cause

The list was cut to a constant that no page gave.

## Fix

It lists them all.

## Test

`a_stopped_follower_succeeds_only_once_it_has_every_write` has 25 flushes. Also `check_backup_omits_flush.py`.

## Cost

The command holds some tens of bytes for each flush.
