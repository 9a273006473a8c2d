# B646: two stale nodes overrule two members that have lost data

Found by a tester of the fixes to elections. It is a way round B582's fix.

## How it showed

After a rollback of etcd, one holder of the writes came back empty and the other on an old copy. Two other nodes served old data.

## Cause

As in [B644](644-node-ahead-is-overruled.md).

## Fix

Lost data in two domains is a sign too. So two lost disks in a long outage of etcd can need `accept-loss`.
That was not enough for the script. There the two reach etcd and their peers at one moment, and probably elect before they hear the others. The simulator heals every link at once, while TCP repeats a dropped call only after a second.

So a second attempt made a plain failover wait 1.5 s from the end of the node's last break, if a member is unheard.
That wait is the cost, and is paid only if members of two domains are unheard and no node has been in touch. Members that stay out of reach for longer count as away, which is [B460](460-frozen-node-hides-restored-etcd.md)'s third scene.

## Test

`tests/bugs/data_loss/stale_pair_overrules_lost_disks.py`, which failed before. Stories in `sim/tests/sim/rollbacks.rs` lose a write under `OverruleSigns` and `GuessAtOnce`.
