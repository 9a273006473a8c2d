# B40: with etcd full, a switchover takes the cluster down

Found by the review of a240445.

## How it showed

`tests/bugs/failover/full_etcd_stops_writes.py`.

## Cause

The check before writes stop was only a read, and a primary whose swap failed stepped down.

## Fix

A switchover first makes a swap that changes nothing. The coordinator can still fail after that, so a primary that cannot raise the epoch no longer steps down:
after 1.8 s it opens a new sequencer in the same epoch, and gets a lease as a new leader does. It never resigned, so its backups stay bound, and a late swap fences it as usual.
`status` says when the coordinator answers reads and refuses swaps.

## Test

In `crates/sim/tests/sim/defects.rs`: `a_switchover_stops_no_writes_while_the_coordinator_is_full` fails under the mutation `SkipTrialSwap`, and
`a_primary_goes_on_if_the_coordinator_fills_up_during_a_handover` has two writers under `ResumeResigned`.
`a_primary_takes_writes_again_if_the_coordinator_fails_during_a_handover` in `crates/cluster/tests/cluster/bad_disks.rs` has real nodes.

## Cost

One more swap for each switchover, before writes stop.

## Attack

The fix held. The random runs hardly reach it: in 20,000 a primary went on 15 times, and their late swaps land within 1.5 s, before the 1.8 s are over.
So `a_swap_that_lands_after_the_primary_has_gone_on_fences_it` now has the swap land after 3 s, while the primary takes writes again and cannot reach the coordinator,
and also cuts it off from its backups at that moment. There was no second writer and no lost write.
