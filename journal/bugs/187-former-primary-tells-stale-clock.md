# B187: a former primary's clock let a successor step over the hidden lag

Found by a tester of the mend of [B178](178-one-slow-backup-and-late-clock.md).

## How it showed
The primary was cut off. Its successor had a wall clock 0.4 s behind and a link as slow, gave out a lock of 3 s, and died as the first came back. The lock had a second holder after 2.60 s, 5 times in 6.

## Cause
The node that last set deadlines tells their clock, and others may step as far as that. One that had never heard its successor still told its own, which did not lag.

## Fix
Each node tells which node it knows to have set deadlines last, by the time when that began to. That node's clock is used only if all agree on it.
A former primary also forgets its own once it hears that a peer has followed a primary for a second longer.

## Test
`a_former_primary_that_was_cut_off_does_not_vouch_for_its_successors_deadlines` in `clock/agreement/tests/jumps.rs`, and `tests/bugs/clock/former_primary_tells_stale_clock.py`.

## Cost
Readings have one more field (protocol 9). If nodes differ, the successor slews off the hidden lag and refuses deadlines meanwhile, as it does when its predecessor is dead.

**Attack.** It held with an early heal, a late heal and a frozen predecessor: keys ended at most 0.12 s early.

**Later.** The mend of [B188](188-restart-forgets-hidden-lag.md) put the allowance in the deadline, in place of a lag that is remembered and slewed off. The refusals after a link clears went with it.
