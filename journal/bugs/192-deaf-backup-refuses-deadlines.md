# B192: one clock that is ahead and a one-way cut refuse all deadlines

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). The wrong node's steady clock was outvoted before the cut, and stays right. The case `wholly` passes. The rest of this page describes the clock that they replaced.

Mended, unless the node hears no other. **Found by** a tester who attacked the fix for [B186](186-deaf-backup-counts-as-prompt.md), which caused it.

**How it shows.** One node's wall clock is ahead, and another node does not hear the primary. Commands that set a deadline are refused from 2 s into the cut until it clears, 4 times in 4. That breaks P33 and P114.

**Cause.** Since B186, the reading of a backup that sends no echo may be any amount late, so it no longer outvotes the clock that is ahead.

**Fix.** Each node tells the utmost that the time can be by the wall clocks that it hears itself, and the primary takes the least, allowing for the round trip.
The node whose clock is ahead still has a round trip to the deaf one, so it tells the primary that it is outvoted.

**What is left.** If the deaf node hears nobody, no node has a round trip to it. Then all that the other two see is the same as in B186's scene, where the earlier clock is the wrong one and the link is slow.
To take a deadline there would end a lock early, so it is refused.
The bound from before the cut could run on for longer than its one second. That was weighed and not built: at 5% of drift it would put the refusal off by only 10 s, and it misses a pause that both clocks miss.

**Test.** `tests/bugs/clock/deaf_backup_refuses_deadlines.py`, and `a_backup_that_does_not_hear_the_primary_still_outvotes_a_clock_that_is_ahead` in `clock/agreement/tests/jumps/schedules.rs`.
With `wholly` the script is expected to fail.
