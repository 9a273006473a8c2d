# B583: with a member down, a primary that dies in a short outage of etcd is not replaced

Found by a tester of the fixes to elections and recovery.

## How it showed

One of four members was long gone. etcd and the primary were killed, and etcd came back whole after 5 s. The two backups waited for one of the others, or for `accept-loss`. 0.3.0 fails over.

## Cause

It is the price of [B85's rule](../decisions/latest-value.md): after 5 s without etcd, a node no longer vouches for its value.

## Fix

Nodes that could go on by themselves do so, however long etcd or the network was away. That takes trusted nodes in two domains, one of which has not restarted or paused for 5 s since it heard a primary.
One node alone still vouches only if it has been in touch. A longer limit would only have moved the bug.

The cost is one more way for a rollback to go unnoticed, which is listed under [B460](460-frozen-node-hides-restored-etcd.md). Two running nodes are cut off from etcd and the primary, that goes on with a fourth, both of those die, and etcd is rolled back.
To the two that is this very scene. Telling a refused connection from a silent one would not help, since a machine that has lost power is silent too.

## Test

`tests/bugs/failover/short_etcd_outage_blocks_failover.py`, which failed before. It also passed with the primary, and with a backup, on 0.3.0.
In `sim/tests/sim/coordinator.rs`, a minute without etcd or any network and a stall of both backups each stop the cluster under `DoubtAfterOutage`. Two nodes that slept for long still wait.

## Under the fault model

The fix above was a guess, and [the fault model](../decisions/fault-model.md) withdraws it. With a member down and etcd away for over 5 s, the others wait for the two that are missing, or for `abreast resume`, which loses nothing.
The script asserts that wait, its reason, and both ways out. It also asserts a plain failover if no other member is down, or if etcd was away for only 1 s.
