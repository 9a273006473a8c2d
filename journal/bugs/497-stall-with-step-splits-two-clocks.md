# B497: a step of the clock during a stall sets two nodes apart while they wait for `reset-clock`

Found by a tester of the fixes to zones and clocks.

## How it showed

The backup was stopped for 3 s, and its time of day was set back meanwhile. Times to live were then refused until a third node started. 0.3.0 passes.

## Cause

Since B257's fix, such a node counts the lesser of its two clocks' advances, so the stall counted as nothing.

## Fix

None yet. Left to try: go by the monotonic clock when the time of day has gone back. B257's fix stays, since that bug ended keys early.

## Test

`tests/bugs/clock/stall_with_step_splits_two_clocks.py`, which is expected to fail.
