# B497: a step of the clock during a stall sets two nodes apart while they wait for `reset-clock`

Found by a tester of the fixes to zones and clocks.

## How it showed

The backup was stopped for 3 s, and its time of day was set back meanwhile. Times to live were then refused until a third node started. 0.3.0 passes.

## Cause

Since B257's fix, such a node counts the lesser of its two clocks' advances, so the stall counted as nothing.

## Fix

The node still counts the lesser advance. But its peer may then raise it by as much as it left out, since the peer's clock and its own monotonic clock are two against one.

Going by the monotonic clock whenever the time of day has gone back was rejected. It misses a step that is shorter than the stall.

## Test

`tests/bugs/clock/stall_with_step_splits_two_clocks.py`, and `a_step_back_during_a_stall_loses_no_time` in the clock's tests. Both failed before the fix.

## Cost

None.
