# B490: after `reset-clock`, 0.3.0 and later releases disagree about streams' idle times

Found by a second tester of the fixes to transactions and time.

## How it showed

After a reset of a day, a job that 0.3.0 had delivered 1 s before was idle for a day on the new build, and was claimed. One that the new build had delivered stayed at 0 on 0.3.0.

## Cause

Since B292's fix, stored times lead the time of day by the sum of the resets. 0.3.0 takes them for times of day.

## Fix

None yet. Left to try: store times of day, and shift only those from before a reset; or wait for a format level. B292's fix stays, since that bug needed no second release. The script needs 0.3.0's program in `RELEASED_ABREAST`, and has no scene without it.

## Test

`tests/bugs/clock/reset_clock_splits_idle_times_by_version.py`, which is expected to fail.
