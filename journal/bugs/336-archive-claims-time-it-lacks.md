# B336: an archive claimed a time for which it lacked a write

Found by a tester of archives, in the review of 0.3.0.

## How it showed

The follower's node was paused for 0.7 s. Just after it woke, it vouched for the whole pause, without a write that had been acknowledged in it.

## Cause

It subtracted the state machine's lag from the real clock. That lag is as of the last tick, so a request that came before the first tick after a stall left the stall out.

## Fix

The lag is worked out from the moment at which the node was last fresh, and after the time of day has been read. See [the follower's rule](../decisions/follower-knows-how-far-it-is.md).

## Test

`archive_claims_time_it_lacks.py`. It is a race, which showed within 25 tries in each of the tester's three runs.

## Cost

None.
