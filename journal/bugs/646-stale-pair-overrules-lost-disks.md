# B646: two stale nodes overrule two members that have lost data

Found by a tester of the fixes to elections. It is a way round B582's fix. It is open.

## How it showed

After a rollback of etcd, one holder of the writes came back empty and the other on an old copy. Two other nodes served old data.

## Cause

As in [B644](644-node-ahead-is-overruled.md).

## Fix

Lost data in two domains is a sign too. So two lost disks in a long outage of etcd can need `accept-loss`.
That was not enough for the script. There the two reach etcd and their peers at one moment, and probably elect before they hear the others. The simulator heals every link at once, while TCP repeats a dropped call only after a second.

So a second attempt made a plain failover wait 1.5 s from the end of the node's last break, if a member is unheard. The script then passed in two runs of two, and so did the simulator's random runs. It came too late to be tested further.

## Test

`tests/bugs/data_loss/stale_pair_overrules_lost_disks.py`, which is expected to fail. A story in `sim/tests/sim/rollbacks.rs` loses a write under `OverruleSigns`.
