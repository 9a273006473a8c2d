# B15: one wrong clock ended a lock early at a failover

Found by the review of a240445.

## How it showed

`tests/bugs/clock/lock_ends_early_at_failover.py`: two nodes started, one with its clock 1.9 s behind, and a third followed. A lock of 2.5 s then had a second holder
after 0.7 s, at a switchover. With `outage`, the lag came from a short outage that a clock an hour behind hid.

## Cause

The cluster clock set deadlines while it lagged by up to 2 s, and a new primary stepped by the whole lag.

## Fix

No deadline is set while the clock may lag by over 0.1 s. A step to a time that has truly come then ends nothing early, so a serving primary now makes it at once, instead of slewing. With three
nodes up the time is known, and nothing is refused. Two nodes that disagree slew towards the later clock, and refuse to set deadlines meanwhile. Reads are served as before.

Slewing on across elections was not built. The lag would have to be in the log too, or a quick restart of all nodes would still step by it.

A jump of the primary's monotonic clock was another way in: any jump counted for 1 s. One of over 0.5 s, which ends the lease anyway, now counts for nothing until a peer confirms it.

So was a node whose clocks ran fast while it was cut off. With the coordinator down it stays in the sync set, and once elected it brought its drift along: 2.7 s after a minute at 4.5%. Between primaries, a node
now goes back to the cluster clock of a peer that followed the primary for over a second longer.

## Test

`a_lock_lasts_its_time_though_the_clock_began_by_lagging`, `a_primary_whose_monotonic_clock_missed_a_pause_catches_up_before_it_sets_a_deadline` and
`a_fast_node_that_was_cut_off_does_not_bring_its_drift_to_an_election`. All fail without the fix. These had been eased:

| | now |
| --- | --- |
| the table in operations.md (11796bb) | It says "refuses all deadlines" again, for as long as the clock is behind. |
| the simulation let an election end keys 2 s early | That allowance is gone, and it fails without the fix. 5,000 schedules pass, as do 20,000 of the one with late messages. |
| the simulation never elected a node that had been cut off | It does. |
| a jump of the monotonic clock had 20 s to wear off, not 15 (7697173) | 15 s again, and the jump may not show in the log at all. |
| a step back of all clocks had 99 s, not 70 (7697173) | The old limit needs slewing of 10%, which would break the promise of 5%. The test now requires the exact rate at every step, where it looked twice. |

## Cost

Availability: while only two nodes are up and the cluster's clock is 0.1 to 2 s behind the later of theirs, commands that set a deadline are refused, for up to 36 s.
When most clocks step ahead by 0.1 to 2 s, the cluster follows at once, as it does for larger steps. A reading of the clocks has one more field (peer protocol 7).

## What remains

- A key can end up to 0.1 s early, and by as much more as the readings that the clock went by were late.
- For jumps of the primary's monotonic clock by up to 0.5 s, see [B83](083-monotonic-jump-ends-keys-early.md).

## Attack

An independent review reran the scripts, and read the changed tests.

- The simulation and the 15 s jump test are stricter than before. A lagging clock is still checked against every earlier deadline. `late_messages` counts the new refusals
  against its old limit of 1%. The table again says what it did before it was eased.
- The step-back test allows 95 s and not 70, but pins the rate at every step, so no other rate can pass. That is as strict as the promise of 5% allows.
- By reading: a primary whose own clock is behind follows its peers' late readings, and steps when the links become quick again. Keys then end early by the one-way delay, which a lease
  keeps under 0.5 s. That was not staged.
- The jump of the monotonic clock was staged, and is [B83](083-monotonic-jump-ends-keys-early.md).
