# B507: a restart forgets a step of the clock of under 0.1 s

Found by a review of the tests that had been eased when the steady clocks were built.

## How it showed

In the clock's simulator, one of two wall clocks stepped by 88 ms, and its node rebooted. Its time was then out by as much. That is within the promise, but the first cluster clock had kept to 20 ms.

## Cause

A node took its correction back from its peer only if the two disagreed without it. The peer then forgot it.

## Fix

A starting node takes a correction of up to 0.25 s from the first message that it hears. A right clock never had one.

## Test

`one_wall_clock_changes_nothing_whatever_it_does_and_whoever_leads` has steps of any size again, with which it failed. Its weaker twin is gone.

## Cost

If the wall clock was set right while its node was down, the correction is wrong until the first round trip.
