# B469: a node from a rehearsal copy, which was no member, stopped a healthy cluster

Found by a tester of the fixes for disks and recovery. The fix of [B407](407-new-member-cannot-object-to-rollback.md) caused it, and no release has it.

## How it showed

A member that only a clone of the cluster had was started once with the real coordinator's URL. The primary stepped down, and emptying that folder did not bring it back.

## Cause

Any unlisted node with a later edition could object, and only a member could withdraw.

## Fix

An unlisted node does not object if its folder was used under another cluster name. One that has objected can withdraw, by starting on an empty folder.
A clone under the same name, in another etcd, still looks like the other side of a rollback, and its members can object.

## Test

`stranger_stops_healthy_cluster.py`. It no longer reaches the withdrawal, which has no test.

## Cost

None.
