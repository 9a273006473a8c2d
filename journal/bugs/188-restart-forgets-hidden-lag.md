# B188: a restart of all nodes forgets the hidden lag

The mend of [B178](178-one-slow-backup-and-late-clock.md) left it, and a tester then staged it.

## How it showed
The primary's wall clock was 0.5 s behind, and one backup's link as slow. It gave out a lock of 3 s, and all nodes were killed and started with the link clear. The lock had a second holder after 2.51 s, 2 times in 2.
It lasted 2.86 s if only the primary restarted, and 3.01 s with right clocks or quick links.

## Cause
The hidden lag is kept only in memory, so the nodes step over it as they start.

## Fix
One rule mends this and [B189](189-successor-refuses-deadlines.md): a time to live counts from no more than 0.1 s before the utmost that the time can be.
The allowance is then in the deadline itself, which is logged. So any node may step to a time that has truly come, whatever it has forgotten.
All that B165, B178 and B187 had added to remember the hidden lag, to tell peers of it and to say who set deadlines last is gone.

A stall lengthens one round trip, and should move no deadline. So for the first 0.15 s of a slow link the utmost from before still holds, run on at 105%.

New seeded schedules of slow links, one-way cuts, restarts and one wrong wall clock then ended keys early in two more ways, both mended:

- Late readings set a holdover clock back and made it sure of itself, and a node that restarted adopted it. Holdover clocks now allow for the delay of a slow link.
- A node that had never heard a primary kept a lead that it had slewed to, and brought it to an election. It now drops it, as one that was cut off does.

After that no key ended early in 5,000 schedules.

A trial also added pauses that both of one node's clocks miss, which [no node can notice](../../docs/design/failover.md) until a later message comes. Keys ended early in 28 schedules of 700, against 65 before, but mostly in other ones.
In the three that were traced, the deadline was set before such a message had come over a slow link. The old rules sometimes slewed over that by luck. Without either of the two new bounds on the utmost nearly all 28 remained. That is [B205](205-unseen-pause-ends-keys-early.md).

## Test
`tests/bugs/clock/restart_forgets_hidden_lag.py`, and in `clock/agreement/tests/jumps/schedules.rs` `a_restart_of_all_nodes_does_not_step_over_the_hidden_lag` and `no_schedule_with_one_wrong_wall_clock_ends_a_key_early`.

## Cost
Readings lose three fields and gain one (protocol 10).
Right clocks and a slow way out to every backup look like a hidden lag. A time to live that is set then lasts longer by the delay less 0.1 s, and by 0.5 s at most, and a backup's `PTTL` shows that.
So does one that is set during a real hidden lag, if the link stays slow: with the clock and the link of the scene above, a key of 1 s lasted 1.41 s, against 1.01 s before.
On quick links no deadline moves.

## Attack

A tester had no refusal in 34 staged faults with right clocks, nor in 62 random rounds of three faults, where deadlines were at most 56 ms short. But the fix had caused [B212](212-restarted-node-keeps-wrong-clock.md), and left [B213](213-slow-backup-lets-fast-clock-lead.md) and [B214](214-slow-way-out-runs-clock-ahead.md). Its cost is [B209](209-slow-link-lengthens-lock.md).
