# B78: `up` failed after `member remove`, and could advertise another cluster

Found by the review of a240445.

## How it showed

`up` started the removed node, which exited, and then stopped the others (`tests/bugs/failover/up_fails_after_member_remove.py`).
With a real node's configuration file in the environment, its nodes sent Sentinel clients to that node (`up_advertises_other_cluster.py`).

## Cause

It took its members from a file that it wrote once. And `advertise` was the one address that it did not choose itself.

## Fix

It starts those members of the file that the coordinator still has, each on the ports that it had before, and passes `--advertise`.
A member that was added later has a folder and ports that `up` does not know, so it is left to whoever added it.

## Test

`up_leaves_out_a_removed_member_and_keeps_the_ports_of_the_others` in `contract/up.rs`, which fails without the fix, and the two scripts.

## Cost

None.

## Attack

Read, and both scripts were run again. Nothing was found. After a removal, the old `--backups` is refused with the present number.
