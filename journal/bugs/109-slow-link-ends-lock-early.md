# B109: a lock ended early when a slow link cleared

Found by a tester of the core.

## How it showed

What was sent to one node took 0.35 s, and that node became the primary. A client took a lock of 2 s, the congestion ended, and another client got the lock after 1.66 s. No clock was wrong.

## Cause

A peer's reading counted as of its arrival, so all of them were 0.35 s late, and the new primary's clock lagged by as much without knowing it. Prompt readings then made it step.

## Fix

Each message echoes the receiver's clock, so its round trip bounds its delay. The latest that the time can be now takes in the node's own wall clock, as far as every peer's reading and round trip leave room for it.
The old rule does the rest: no deadline is set while the clock may lag by over 0.1 s, and it slews there.

To step there at once was dropped. With a wall clock that is ahead and a slow link the other way, that would end keys early.

## Test

`a_primary_behind_a_slow_link_ends_no_key_early_when_it_clears` (`clock/agreement/tests/jumps.rs`) fails without the fix, and so does `tests/bugs/clock/lock_ends_early_after_congestion.py`.
`a_slow_link_does_not_let_a_wrong_wall_clock_end_keys_early` guards the other side.

## Cost

A node that takes over behind such a link refuses deadlines until it has slewed: 5 s for a delay of 0.35 s.

## Attack

A tester moved the role at random while links to the nodes went between no delay and 0.42 s, in five runs of 150 s: four on two nodes, one on four.
The shortest of 291 locks of 1.5 s lasted 1.41 s, which is within the promise.

## What remains

If a wall clock is behind as well, the lag goes unseen: [B165](165-slow-link-and-late-clock.md).
