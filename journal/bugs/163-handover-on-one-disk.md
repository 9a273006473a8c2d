# B163: a primary handed over to a backup on its own full disk

Found while staging [B162](162-deletions-count-on-free-room.md).

## How it showed

Three nodes shared a disk that filled at once. In about one run in five the primary logged "this disk is nearly full; handing over", and closed its clients' connections for nothing.

## Cause

It compared its new measurement with the backups' last ones, which were from before the disk filled.

## Fix

A member on the same disk does not count as having more room, unless a quota is what holds the primary back.

## Test

`a_member_on_the_same_disk_is_no_way_out_of_a_shortage_but_for_a_quota` in `room.rs`. A disk that is resized counts as another, so a script that shrinks one can still see a handover.

The test was not run without the fix at the time. A second reader has since taken the condition on the disk out of `is_tighter_than`, and it failed on its second assertion.
It does not cover the call in `slow_disk.rs`. That is the only one, so the lint for dead code does.

## Cost

Peers' remarks have a new field (protocol 9).

## Attack

It held in 24 sudden fills of an ext4 disk. Not tried: XFS project quotas of equal size look like one disk, so there would be no handover between them.
