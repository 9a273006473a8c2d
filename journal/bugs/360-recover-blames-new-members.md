# B360: after `recover`, members that never ran count as having lost data

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

Two members had been added and not started when etcd lost its data. After `recover`, all five ran, and `status` asked for a loss to be accepted.

## Cause

A recovered value has every member in its sync set, and two empty logs there count as two lost disks.

## Fix

The recovered value names its *bystanders*: the members that the newest copy had neither in its sync set nor as its leader. If only they lack data, nothing is lost.
They could have got a saved write only through a member of that set, whose copy would show it. So they are not excused if any other member has lost data, or has seen a later value than the newest copy.

## Rejected

Excusing every member that never started by the newest copy. That copy may be old because the newer ones were on the lost disks. It would also have left [B361](361-recover-after-restore-waits.md).

## Test

`recover_blames_new_members.py`, and two stories in the simulator's `coordinator.rs`. One fails with `BlameBystanders`, and the other loses writes with `ExcuseAnyBystander`.

## Cost

One more field in recovered metadata. A node of 0.3.0 drops it, which brings the old wait back.
A copy is saved a moment after its value. If the whole old sync set died in that moment, and then both new members' disks and etcd were lost, that loss would go unnoticed.
