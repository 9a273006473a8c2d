# B581: a clone's folder with a higher epoch vouches for itself

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

In B88's scene, the clone had had three more switchovers than the true cluster. A plain `accept-loss` went on with the clone's data, and did not ask for `--unchecked`. After a restore of etcd, it took no operator at all.

## Cause

A starting node amends a recovered value with its own copy if that is newer, and `recovered_with` takes the epoch's id from the higher floor. So the clone's log is compared with the clone's own copy.

## Fix

None has been tried: it was found too late to test one. `amended` could keep a copy's id only if that copy also knows the one that it replaces.

## Test

`tests/bugs/data_loss/clone_vouches_for_itself.py`, which is expected to fail.
