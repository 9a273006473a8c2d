# B547: a script that was just loaded is dropped first, after a time under 0.3.0

Found by a tester of the fixes to scripts, by reading.

## How it showed

In a unit test. It was not staged on real processes.

## Cause

A primary of 0.3.0 that drops a script leaves the age which [B297](297-reloaded-script-is-dropped.md)'s fix had stored for it. After a later load, that age counted.

## Fix

An age counts only if it is later than the script's place in the queue.

## Test

`an_age_that_release_0_3_has_left_behind_does_not_count`, which failed before the fix.

## Cost

None.
