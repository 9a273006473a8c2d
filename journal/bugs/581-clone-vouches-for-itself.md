# B581: a clone's folder with a higher epoch vouches for itself

Found by a tester of the fixes to elections and recovery.

## How it showed

In B88's scene, the clone had had three more switchovers than the true cluster. A plain `accept-loss` went on with the clone's data, and did not ask for `--unchecked`. After a restore of etcd, it took no operator at all.

## Cause

A starting node amends a recovered value with its own copy if that is newer, and `recovered_with` takes the epoch's id from the higher floor. So the clone's log is compared with the clone's own copy.

## Fix

A recovered value has `vouched_epochs` in the place of that one id. They come from the folder that `recover` read, from a node that was running on this coordinator, and from the old value unless it contradicts those.
A starting node's copy still gives the members and the floor, and vouches for nothing.

Letting a copy vouch if it descends from the vouched one was rejected: so does every clone that was made after the snapshot, or in the present epoch.

## Test

`tests/bugs/data_loss/clone_vouches_for_itself.py`, which fails without the fix. In `sim/tests/sim/losses/clones.rs`, the weakening `VouchForOwnCopy` serves the clone's data after `recover` and after a restore.

## Cost

An operator must name the folder with `--unchecked` if all of these hold: etcd was restored from before the last election, every node has restarted, a member is away or has lost data, and only one has the newest epoch.
A clone's folder would look just the same there.
