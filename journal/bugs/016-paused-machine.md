# B16: a paused machine served stale reads

Found by the review of a240445.

## How it showed

`tests/bugs/clock/paused_machine_serves_stale_reads.py`, for a backup and for the primary: after a pause of 6 s that `CLOCK_BOOTTIME` did not count, as in a
virtual machine, the node served reads that were 4 s stale.

## Cause

Leases and freshness went by that clock alone, though the time of day showed the pause.

## Fix

Every request, and every input to the state machine, first checks whether the time of day has gained on the monotonic clock: by 10 ms, beyond the 5% that the
rules already allow. If so, the service is void and the state machine gets `Input::Paused`. From then on only readings of the clock that were taken later give a lease or
freshness. Voiding the service alone would have left three ways in: confirmations that waited in a socket; a woken primary that vouches for a backup which was cut off with it;
and the freshness that a primary gives itself, and serves on after it has stepped down.

A step that is no pause looks the same. So that one wrong clock still refuses nothing, requests wait for the next heartbeats, for as long as the void lease or freshness had left.

Adding the steps to the node's clock would have been simpler, but a backup's wrong time of day would then end its bond early, and allow two primaries.

## Test

The simulator freezes machines, clock and all, in half of its pauses, and catches the weakening `IgnorePause`. There are two stories in `sim/tests/sim/stories.rs`, and unit tests in
`clock/pauses.rs`. `clocks::after_its_time_of_day_has_jumped_a_node_serves_nothing_until_it_hears_from_another` covers the real driver, and fails without the fix.

The fault tests' checker had judged expiry by the time of day since b3b4599, and all else by a monotonic clock. So a step back gave keys more time, and a pause of the whole machine hid
stale reads. It judges everything by one clock again, with the margins that it always had. That clock is monotonic and also counts steps forward, since those were pauses.

## Cost

One more reading of a clock for each request, and three for each input: not measured. After a step forward of its time of day, a node's requests wait for one or two heartbeats, and
`/health` and `/primary` fail for as long. In the simulator all nodes serve again within 250 ms.

## What remains

If both clocks stand still, the node has nothing to go by: a request that was sent during the pause may be the first thing that it sees. It can then serve stale reads for what was left of its
lease (0.5 s) or its freshness (2 s). The same holds if the time of day is set only some time after the machine has resumed. No write is lost.

## Attack

An independent review made one node's time of day flap by 3 s, on four real nodes. Once in 0.4 s did no harm, nor did any rate on a backup do harm to the others.

**On the primary, once in 10 ms stopped nearly all reads and writes on every node, for as long as it lasted.** The fix had brought that: no lease was ever newer than the last jump, and the
primary kept its role. Now a primary that sees a jump in every quarter of a second for 3 s hands over, and a switchover may begin while a jump has voided the lease. No safety rests on that lease, which could
always end just after the check. Ignoring a clock that jumps often was not chosen, since a machine that stutters would then serve stale reads.
`clocks::a_primary_whose_time_of_day_keeps_jumping_hands_over` fails without either half.

What remains: service can stop for those 3 s, and the node with that clock serves reads slowly or not at all. A node hands over at most once a minute, and only if it has had a lease in its epoch.

The search for `IgnoreLease` is as strict: the seed is only where it starts, and from the old 459 it arrives at 1086. The checker's one clock has the old margins, and a step back gives no key more time.
By reading, a stall between the readings of the two clocks raises no alarm, and a pause during a handover leaves no freshness behind.

A second review only read these mends, and found nothing. A handover on a void lease closes the log first, and takes effect only by a swap at the coordinator, which a deposed primary loses.
`room::a_new_primary_on_a_nearly_full_disk_refuses_writes_from_the_start` now fills the primary's disk last, so that it does not hand over by itself. It asserts what it did.
