# B705: after a refusal and a recovery, new members count as lost disks

Found by a tester of the fixes to elections. The fix of [B698](698-recovery-forgets-new-member.md) caused it, and no release had it.

## How it showed

Two members had yet to start. etcd went back by one version, one node refused it, and two started on it. After `recover` nobody was elected, and `status` said that the new members had lost data.

## Cause

New members are not excused if a disk has seen a later edition than the recovery rests on. B698's fix lowered that edition, but disks still note the versions that refusals and starts have raised.

## Fix

A recovery keeps both editions. Copies are compared by the lower, and what a disk has seen by the higher, as before B698's fix.

Excusing a disk by its own copy would need no field. It was rejected by reasoning: the recovered value replaces that copy, so a second restart would show the bug again.

## Test

`tests/bugs/failover/recovery_blames_new_members_after_refusal.py`, which failed before the fix.

## Cost

One more field in the metadata, during such a recovery only.
