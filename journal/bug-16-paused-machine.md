# B16: a paused machine served stale reads

## How it showed

`tests/bugs/paused_machine_serves_stale_reads.py`, for a backup and for the primary: after a pause of 6 s that `CLOCK_BOOTTIME` did not count, as in a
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

The simulator freezes machines, clock and all, in half of its pauses, and catches the weakening `IgnorePause`. There are two stories in `sim/tests/stories.rs`, and unit tests in
`clock/pauses.rs`. `clocks::after_its_time_of_day_has_jumped_a_node_serves_nothing_until_it_hears_from_another` covers the real driver, and fails without the fix.

The fault tests' checker had judged expiry by the time of day since b3b4599, and all else by a monotonic clock. So a step back gave keys more time, and a pause of the whole machine hid
stale reads. It judges everything by one clock again, with the margins that it always had. That clock is monotonic and also counts steps forward, since those were pauses.

## Cost

One more reading of a clock for each request, and three for each input: not measured. After a step forward of its time of day, a node's requests wait for one or two heartbeats, and
`/health` and `/primary` fail for as long. In the simulator all nodes serve again within 250 ms.

## What remains

If both clocks stand still, the node has nothing to go by: a request that was sent during the pause may be the first thing that it sees. It can then serve stale reads for what was left of its
lease (0.5 s) or its freshness (2 s). The same holds if the time of day is set only some time after the machine has resumed. No write is lost.
