# B506: two nodes under 2 s apart refuse a long time to live if their link is slow

Found by a review of the tests that had been eased when the steady clocks were built.

## How it showed

In the clock's simulator, two clocks were under 2 s apart, with a round trip of up to 0.9 s. A time to live of 60 s was refused, against the manual's table for two nodes.

## Cause

The doubt is the difference plus the round trip, and over 2 s of it refused every use of the clock.

## Fix

A time to live needs no knowledge of the time, only a bound on what it may gain. It is taken unless the clocks are *surely* over 2 s apart, or the whole doubt is over 0.1 s and 5% of it.

## Test

`one_of_two_nodes_that_restarts_with_a_wrong_clock_does_not_move_the_time` has lost its exception, without which it failed.

## On the way

Times of day and `TTL` stay refused there, since the clocks may really be over 2 s apart.

## Cost

None.
