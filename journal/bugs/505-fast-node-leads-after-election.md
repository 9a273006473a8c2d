# B505: a fast node that was cut off ends keys 0.14 s early once it is elected

Found by a review of the tests that had been eased when the steady clocks were built.

## How it showed

In the clock's simulator, a node gained 2.7 s while it was cut off, and became the primary. The log's time led by 0.14 s. That is within the promise, but the first cluster clock had kept to 20 ms there.

## Cause

The log's time took its whole allowance past a peer's reading, though the node knew that its own clock was no guide. With four nodes it was outvoted, but only back to an upper bound, which has a round trip in it.

## Fix

A node that may be over 0.25 s ahead keeps the log within 20 ms of what is sure. A clock that is outvoted by that much goes back 20 ms further, within the bounds.

## Test

`a_fast_node_that_was_cut_off_does_not_bring_its_drift_to_an_election` has its first limit of 20 ms again, with which it failed.

## On the way

With no allowance at all, the log stood still between heartbeats, which another test forbids. The first change alone left 26 ms with four nodes.

## Cost

On such a node, a command that meets a key which is just due waits up to 0.13 s longer. Right clocks behind a way in that has always taken over 0.25 s look the same.
