# B361: after `recover`, members that were taking their first copy count as having lost data

Found by a tester of archives, in the review of 0.3.0.

## How it showed

A restored cluster lost its metadata while two of its three nodes were still copying. After `recover` there was no primary.

## Cause

As in [B360](360-recover-blames-new-members.md).

## Fix

The same: they had never joined the sync set.

## Rejected

Believing a folder that has been in use and never held a record. A replaced disk looks like that from its second start on.

## Test

`recover_after_restore_waits.py`, and B360's first story.

## Cost

As for B360.
