# B579: a backup stays stale after an accepted loss

Found by a tester of the fix for [B544](544-lag-rises-while-catching-up.md), which caused it.

## How it showed
After `accept-loss`, a backup that had been behind refused reads until the log was as long as the lost one.

## Cause
It still waited for positions that the old primary had named. Those answers used to be pushed out within 6.4 s.

## Fix
An answer drops the earlier ones that name a higher position.

## Test
`backup_stays_stale_after_loss.py`, the tester's script. It fails with the bug planted.

## Cost
None.
