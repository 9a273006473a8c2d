# B490: after `reset-clock`, 0.3.0 and later releases disagree about streams' idle times

Found by a second tester of the fixes to transactions and time.

## How it showed

After a reset of a day, a job that 0.3.0 had delivered 1 s before was idle for a day on the new build, and was claimed. One that the new build had delivered stayed at 0 on 0.3.0.

## Cause

Since B292's fix, stored times lead the time of day by the sum of the resets. 0.3.0 takes them for times of day.

## Fix

Groups store times of day again, as 0.3.0 does. A delivery also stores the clock offset that its time goes with, as a fourth number, which 0.3.0 does not read. So a reset does not move it.

A delivery by 0.3.0 has no such number, and a consumer's object has no room for one. Those times go with the present offset, unless that puts them over 5 s in the future. Then they go with the offset before the last reset, which `reset-clock` stores.
If such a time is still stored when the time of day reaches it again, its idle time starts again from 0. It never reads as older than it is, and on 0.3.0 it was 0 until then.

For consumers that became [B571](571-reset-clock-rewinds-consumer-idle.md).

A `reset-clock` that has nothing to do logs nothing.

| rejected | why |
| --- | --- |
| Wait for a format level | B292 would stay until `finish-upgrade`. |
| A second object for each consumer's offset | Every `XREADGROUP` would write it, for a time that only `XINFO` shows. |

## Test

`reset_clock_splits_idle_times_by_version.py`, which failed before the fix. It needed the program of 0.3.0, and was deleted when nodes of that release could no longer run beside new ones.
CI runs `reset_clock_ages_released_deliveries.py`, on folders in which the real 0.3.0 delivered a job after a reset. It fails on the build before the fix, which made that reset.
`a_delivery_begins_as_release_0_3_reads_it` checks the bytes, and B292's tests pass unchanged.

## Cost

One more byte for each pending entry, or about four after a reset. A node of 0.3.0 still has B292 itself.
