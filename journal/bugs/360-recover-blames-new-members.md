# B360: after `recover`, members that never ran count as having lost data

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

Two members had been added and not started when etcd lost its data. After `recover`, all five ran, and `status` asked for a loss to be accepted.

## Cause

A recovered value has every member in its sync set, and two empty logs there count as two lost disks.

## Fix

The metadata names its *bystanders*: the members that have never led or joined the sync set. If only they lack data after a recovery, nothing is lost.
They could have got a saved write only through another member, whose copy would show it. So they are not excused if any other member has lost data, or has seen a later value than the newest copy.

## Rejected

Excusing every member that is outside the sync set of the newest copy. That was the first fix, and B140's `empty recover` case caught it: the copy may be of a second history, and the emptied members may have held the first.

Excusing every member that never started, whatever else is lost, by the newest copy. That copy may be old because the newer ones were on the lost disks. It would also have left [B361](361-recover-after-restore-waits.md).

## Test

`recover_blames_new_members.py`, and three stories in the simulator's `coordinator.rs`. One fails with `BlameBystanders`, and another loses writes with `ExcuseAnyBystander`.

## Cost

One more field in the metadata, absent once every member has joined. A node of 0.3.0 drops it, which brings the old wait back.
A copy is saved a moment after its value. If the whole old sync set died in that moment, and then both new members' disks and etcd were lost, that loss would go unnoticed.
