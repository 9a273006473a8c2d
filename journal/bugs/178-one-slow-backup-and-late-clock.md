# B178: one slow backup and a late clock ended a lock over a second early

Found by a tester of [B165](165-slow-link-and-late-clock.md)'s first fix.

## How it showed
What one backup sent to the primary took 1 s, and another node's wall clock was 1 s behind. When the link cleared, a lock of 2 s had a second holder after 1.32 s. With 1.8 s it had one after 0.75.

## Cause
The late reading and the late clock made a majority, and the primary slewed back to it. It allowed for 0.5 s of hidden lag, and made the whole step if there was more. The prompt backup kept the lease, so the delay had no bound.

## Fix
One rule, in `clock/agreement.rs`, mends this and the rest of B165. Each reading and its round trip bound that node's wall clock. One of any two clocks is right, so the second lowest bound is the utmost that the time can be.
The clock is kept within 0.5 s of that, or sets no deadline. What remains is the hidden lag. Peers are told of it, and no step by any node takes it off.

Two first tries failed existing tests. A primary that never slewed back below the utmost kept 15 ms of a jump. And a successor refused deadlines for seconds with all clocks right, when its predecessor's way out was slow.
So the node that last set deadlines also tells their clock, and others may step as far as that.

## Test
`one_slow_backup_and_a_late_wall_clock_end_no_key_early` and the two tests after it in `clock/agreement/tests/jumps.rs`, and `tests/bugs/clock/one_slow_backup_and_late_clock.py`.

## Cost
Readings have two new fields (protocol 9). When such a link clears, deadlines are refused for up to 10 s.
So they are, with all clocks right, if a primary dies while its way out to every backup is slow: for twenty times the delay at most. Its successor cannot tell that from a late clock.
The hidden lag is not saved, so it is forgotten if all the nodes restart within those seconds: [B188](188-restart-forgets-hidden-lag.md).
With links of 200 ms, a primary that was paused refuses deadlines for 4.7 s, against 0.8 s before.

## Attack
A tester broke it with a third fault: [B186](186-deaf-backup-counts-as-prompt.md), [B187](187-former-primary-tells-stale-clock.md) and B188. In 55 ordinary faults no deadline was refused.

**Later.** The mend of [B188](188-restart-forgets-hidden-lag.md) put the allowance in the deadline, in place of a lag that is remembered and slewed off. The refusals after a link clears went with it.
