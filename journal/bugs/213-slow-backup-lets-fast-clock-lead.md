# B213: one slow backup lets a clock that is ahead pull the cluster's clock

**Outcome.** Mended by [the steady clocks](../decisions/steady-clocks.md). The wrong node's own steady clock is corrected, so the primary has a peer that agrees. Both `refusals` cases pass. The rest of this page describes the clock that they replaced.

The early end is mended, and the refusals are not. **Found by** a tester who attacked the fix for [B188](188-restart-forgets-hidden-lag.md). It is older than that.

## How it showed
One backup's wall clock was 1.5 s ahead, and all that the other received was 2 s late. Deadlines were refused for 17 s while the clock slewed to 1 s ahead, and a `PXAT` key from before ended 1 s early, 2 times in 2. That breaks P30, P33 and P114.

## Cause
The clock slewed to 0.5 s short of the utmost that the time can be. That is only a bound, and here it was past two right clocks.
It also slewed to its own wall clock, as far as the round trips left room for that, so a primary whose clock was ahead could lead by the delay of its way out.

## Fix
The clock moves forward only to times that clocks were read to have reached. Bounds that come from round trips set the allowance and refuse deadlines, and keep the clock from slewing back into a refusal.
The rule about the node's own wall clock is gone, since the allowance has covered its case since B188.

## What is left
Deadlines are refused in this scene for as long as both faults last. All that the primary sees is the same as in [B178](178-one-slow-backup-and-late-clock.md), where the earlier clock is the wrong one, and a deadline would end early.
A greater allowance would take them, but locks would last up to 2 s longer and backups would show keys over 3 s late. That was weighed and not built.

## Test
`tests/bugs/clock/slow_backup_lets_fast_clock_lead.py`, which with `refusals` is expected to fail.
In `clock/agreement/tests/jumps/schedules.rs`, `the_clock_does_not_slew_to_a_time_that_only_may_have_come`. The seeded schedules now also check that the clock leads by at most 250 ms, and cover two nodes and a clock that steps before a restart.
They excuse only what is gained while some node has just two holdover clocks to go by, and one is ahead: see [B212](212-restarted-node-keeps-wrong-clock.md).
Without the fixes 17 schedules of 900 failed. With them none of 9,000 led or ended a key early.

## Cost
Where a slow link may hide a lag of over 0.6 s, refusals used to end when the clock had slewed. Now they last until the link or the wrong clock is mended.
[B190](190-first-readings-count-as-prompt.md)'s scene is such a one, so its script now clears the link if no lock has been granted by the time that one used to be.
A primary that is elected behind a slow way in keeps its lag until the link clears. It takes deadlines at once, and they last longer by the lag less 0.1 s.

## Attack

A second reader found that B190's script had come to excuse refusals while its link is slow, which this fix brought. The old demand was right, so it is back as the open case `first_readings_count_as_prompt.py refusals`.
The same tester found [B223](223-lost-backup-refuses-deadlines.md) and [B224](224-two-distant-nodes-refuse-deadlines.md), with right clocks. Early keys, and the fixes of B212 and B216, were not attacked on real nodes.
