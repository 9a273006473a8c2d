# B113: a link that slowed had deadlines refused for seconds

Found by a tester of the core. The mend of [B83](bug-83-monotonic-jump-ends-keys-early.md) caused it.

## How it showed

What was sent to the primary began to take 0.35 s. `SET … EX` waited for 3 s, and was then refused until about 4.5 s, as if the clocks disagreed.

## Cause

The peers seemed to have counted 0.35 s less than the primary. That time was unproven, and wore off only at 5%.

## Fix

A jump lengthens one round trip, and a slower link all of them. So when the least round trip of half a second is longer than that of the half before, and nothing was refuted in it, that much may go into the log.

A first version failed the test of B83's jumps: very frequent ones lengthen every round trip too. So a round trip that no lease could stand does not count, nor a half second in which time was taken back.

To let the node's own wall clock prove it was dropped, since a real jump moves both clocks.

## Test

`a_link_that_slows_holds_deadlines_only_briefly_and_hides_no_later_jump` and `tests/bugs/slower_link_refuses_deadlines.py`. Both fail without the fix.

## Cost

A command with a deadline still waits for up to about a second after the link slows. A jump in the very second in which the way out slows too is believed, up to that delay.

## Attack

Yes, that jump ended keys over 250 ms early, for seconds afterwards: [B141](bug-141-slow-way-out-hides-jump.md), which is narrowed and still open.
A jump of 0.3 s on a fast link ended no lock early, and four of 0.12 s on a link that had long been slow none by over 0.1 s, as a client saw it.
