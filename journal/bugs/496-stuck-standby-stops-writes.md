# B496: a stuck store on another zone's backup got every write refused

Found by a tester of the fixes to zones and clocks.

## How it showed

With zones a, a, b, c and c down, b's store hung, and writes stopped for good. It came with the fix of B417, and was never released.

## Cause

The primary heeded that backup's store pressure without a cap. With the gate closed the backup never lagged, so it was never let go.

## Fix

Only the lag of such a backup counts. A stuck one falls behind and stands still, and is then left out as any other is.

## Test

`tests/bugs/failover/stuck_standby_stops_writes.py`, which fails on the build that was tested.

## On the way

The tester saw an older relative once, also on 0.3.0: with no zones, a stuck store on the last backup stops writes through the median. That is still a lead.

## Cost

None.
