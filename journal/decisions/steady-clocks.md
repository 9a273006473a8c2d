# Steady clocks: three rules for the cluster's time

Decision, in force. It replaces the rules of [the first cluster clock](cluster-clock.md), and keeps that one's log time and clock offset.

1. Each node keeps a *steady clock*: its wall clock without the steps, held between the second highest lower bound and the second lowest upper bound of the wall clocks that it hears.
2. The log's time is the primary's steady clock, but at most 0.15 s past a reading that a peer has sent.
3. A time to live counts from the later of the primary's steady clock and one peer's, both read after the request came.

## The problem

The first clock had caused about twenty-five numbered bugs, and seven were open: B192, B209, B212, B213, B216, B223 and B224. Each fix had added a mechanism:
holdover clocks with error bounds, adoption of a peer's clock, witnesses with unproven, refuted and excused time, slewing both ways, an allowance for hidden lag.
The last fixes of B223 and B224 broke a third script, and nobody could say why.

The common cause was that it had one time, which backups copied from the primary. That time could lag (a late message) or lead (a fast primary), and deadlines were counted from it.
So every later step forward threatened some lock, and every rule tried to foresee a step.

The new rules separate the two jobs. The log's time is only a lower bound on the true time, and a time to live counts from an upper bound on its request's arrival.
Then no step can end a key early, and there is nothing to foresee.

## Why it is safe

Assume that at most one node's clocks are wrong, in any way, and that right monotonic clocks keep within 5%.

- Of the two highest lower bounds, one is a right clock's, so the second is at most the true time. Likewise the second lowest upper bound is at least that. So rule 1 never moves a right node's steady clock.
- Either the primary's steady clock or the peer's reading is right. So their minimum, with 0.15 s added to the reading, leads by at most 0.15 s.
- For the same reason their maximum, read after the request came, is not before it came.

## Results

| | first clock | steady clocks |
| --- | --- | --- |
| open cases of those seven bugs that pass | 0 of 8 | 8 of 8 |
| mended clock scripts and the 13 contract tests | pass | pass |
| B209: a lock of 1 s lasts | 1.41 s | 1.01 s |
| B212, `lopsided`: a key ends early by | up to the link's delay, 0.4 s | 0.00 s |
| B216, `distant`: a key ends early by | up to the link's delay, 0.5 s | 0.15 s |
| lines, with comments and without tests | 1,292 | 1,022 |
| new open bugs | | B251, B252 |

The seeded schedules (`clock/tests/schedules.rs`) run two to five nodes. One node's clocks step, jump, drift by up to 50% and miss pauses, and the others' monotonic clocks drift by 4.5%.
Links are delayed by up to 99 s or cut, and nodes stall, restart and reboot. Every node is judged at every step as if it were the primary.
In 20,000 schedules, with 31 million times to live, none started early, and the log's time led by at most 150 ms. With right clocks, no node with a lease refused anything.
Nine mutations of the rules are each noticed within 50 seeds.

## What the three rules alone lacked

A throwaway prototype had the three rules and little else. These were added, each for one reason.

| addition | without it |
| --- | --- |
| A peer gives a restarted node its own old correction back. | One of two nodes whose wall clock had stepped forgot that at a restart, and all deadlines were refused: `one_clock_of_two_is_ahead` failed. |
| A node whose wall clock is behind the log's time follows its peers. | One of two machines that boots into 1970 stopped all deadlines. So did a rolling restart while the cluster waited for `reset-clock`. |
| A time to live is taken if the two clocks differ by at most 0.1 s and 5% of it. | The prototype had a fixed threshold of 30 s. It also kept only the strictest of a block's needs, so that a block with an `EXAT` skipped the check for its `EX`. |
| Requests wait through the first 0.5 s of a disagreement. | A jump or a restart that the next heartbeat settles caused refusals. |
| If most wall clocks step back by under a minute, the steady clocks run 5% slow. | Either expiry stops for that long, or a step of 3 s needs an operator. This is all that is left of slewing, and it never happens with one wrong clock. |

The first two do not bring adoption back. A right node's own correction was always zero, and its wall clock is never behind the log's time, so neither can move it.
Taking a peer's clock merely because the two disagree is the mutation `AdoptPeer`, which fails at the first seed. In the prototype it broke 11% of the schedules.

The correction could have been kept on disk, which would also survive a restart of both nodes. It was not built: it needs a file and a sync, and the first clock did not survive that either.

## What the attack found

The schedules and scenes found these in the first version. Each was a wrong guess.

- *That a round trip is an upper bound on the delay.* Not by a monotonic clock that is 4.5% slow. On a slow link that moved a right steady clock by 103 ms. All bounds now allow for 5%, and right clocks never move at all.
- *That five nodes should use the third bound for everything.* With right clocks and three slow peers, the third lowest upper bound was 2.5 s late and deadlines were refused. That is B224 again, on five nodes. Corrections still take three of five, and refusals now go by the second bound.
- *That an old echo is as good as a new one,* since the peer says how long it held it. But a node that misses a pause times every round trip across it too short. A peer that heard nothing more then bore the wrong clock out, and keys were shown late. A round trip now counts for 2 s.
- *That a peer's reading is limit enough.* If that peer was a day ahead, the estimate ran on unchecked through a stall of 5 s, and led by 225 ms. It now runs on for at most 1 s.
- *That the lead over the wall clocks can stay as it is while no peer has a vote.* Just after `reset-clock` none has, so times of day were still refused, and a second reset would have counted the lead twice.

One more was found by reading. Every node first remembered the latest time that rule 2 had allowed it. Two wrong backups of five that met before the others would have kept their wrong time for good. Now only the primary's counts.

## What cannot be done

**Two lone nodes that disagree (B251).** A node restarts, and its wall clock is a day ahead of its peer's. Either it is wrong, or the peer's machine was paused for a day and both of its clocks missed that.
Every reading is the same in both scenes, which `a_restart_with_a_clock_ahead_cannot_be_told_from_a_pause_of_the_other_node` shows. Two clocks that drift apart are as symmetric.
A key that is due between the two clocks must be gone in one scene and present in the other. A new time to live has to end at the right moment by either clock, whichever is then set right, and one logged deadline cannot.

The first clock guessed. It took the running node's clock, or else the later one, and ended keys early when the guess was wrong: that was B212. The new one refuses, so this is a loss of availability against it.

Taking every time to live up to a difference of 2 s was weighed. No key would end early, but a lock of 0.2 s could last 2 s, which is B209 made worse.

**An error that a round trip hides (B252).** "The primary is 0.35 s ahead, and what it sends is 0.35 s late" gives the same readings as "all clocks are right, and what it receives is 0.35 s late".
Counting from the peer's reading would end a lock early in the second scene, and refusing would be B113. So it counts from its own clock, and in the first scene a lock of 1 s lasts 1.36 s. The first clock gave 1.26 s there.
Unlike B209, this needs the clock to go wrong while the link is already slow, since a clock that was outvoted stays so.
This argument overlooked what earlier round trips show, by which [it was mended](../bugs/252-hidden-lead-lengthens-lock.md).

**The round trip stays.** Without it, keys that are set just before and just after a pause that both clocks miss get the same deadline, and one of them is wrong. The mutation `NoRoundTrip` shows that.
A second, slow time line as in etcd's leases avoids the trip by being late, but its lost time adds up over stalls and failovers. Starting a time to live at its commit would too, but the expiry index needs deadlines that are final when they are logged.

## Cost

A write that sets a time to live takes one round trip, as before. One that sets a time of day no longer does. Requests read one small record under a sequence lock, where they read several atomics.

The table has the CPU time of all three nodes for each `SET`, in µs: the median of four runs by turns, and their range. It is from `redis-benchmark`, with the `quick` profile and data in memory.
The machine was heavily loaded by other work, so only the last row shows a difference that is beyond the noise.

| load | first clock | steady clocks |
| --- | --- | --- |
| `EX`, one client | 902 (627 to 1,245) | 941 (844 to 1,282) |
| `EX`, 50 clients | 129 (104 to 176) | 130 (115 to 139) |
| `EX`, 16 pipelines of 32 | 37 (33 to 43) | 34 (25 to 37) |
| no deadline, 16 pipelines of 32 | 13 (12 to 15) | 14 (12 to 18) |
| `EXAT`, one client | 937 (508 to 1,288) | 398 (118 to 466) |
