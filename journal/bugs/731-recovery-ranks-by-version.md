# B731: a recovery drops a member, because starts have raised an old copy's version

It is what [B698](698-recovery-forgets-new-member.md) left open.

## How it showed

In a story, c was added, and saved writes with a. Then a lost its disk, etcd was rolled back, and a restarted eight times. b objected, and a recovery from its folder named all three. When a started, c was dropped again, and a and b served without its writes.

## Cause

A recovered value takes its members from the newest copy, which went by version. Each of a's starts had raised that of the old value.

## Fix

Within an epoch, copies are ranked by `changed_at`, which only a change of the members or the sync set raises. A recovery also lets a pending member start, since it may have been admitted after the copy was made.

## Test

`a_node_that_knows_of_a_later_member_objects_however_often_others_have_started`, in `sim/tests/sim/forgetting.rs`, which failed before the fix.
