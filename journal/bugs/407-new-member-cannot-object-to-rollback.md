# B407: members that a rollback had forgotten could not object to it

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

Two members were added and saved 100 writes. The two others and the coordinator were rolled back to before that, and went on. The new ones exited as not members, and the cluster served without the writes, and showed no trouble.

## Cause

A start checked its membership before it compared the metadata with what its disk had seen. And the comparison needed the metadata to have one of that disk's starts.

## Fix

The objection comes first. Where the metadata has no start of this node, the node objects if its epoch has been given to another leader, or if a later leader's first record lies within its committed ones.
Neither counts for an epoch before an accepted loss or a recovery, so a member that was removed stops nobody.

A node that starts while the others are in their first election after the rollback finds no such sign yet. It exits as no member, and objects at its next start.

## Rejected

Recording removals in the metadata. Every member that was removed before the upgrade would stop the cluster if it were started, and 0.3 would drop the record.

## Test

`new_member_cannot_object_to_rollback.py`, and the unit test in `replication/src/io.rs`.

## Cost

A member of a block-level clone of the cluster that is pointed at the original's coordinator stops the original, since that looks the same.
