# B5: damage in the store also discarded a sound log

Found by the review of a240445.

## How it showed

In `tests/bugs/data_loss/store_damage_discards_good_log.py` a bit rots in a backup's store while the third node is down, and then the primary's disk is lost.
The newest writes were gone, though the third node's store and the backup's log together had them all.

## Cause

A start put an empty store in the place of the damaged one, and then set the log aside, since it did not hold the empty store's checkpoint.

## Fix

A start keeps a log of this history that begins after the store's checkpoint. The state machine sees that from the two positions (`Footing::LogOnly`).
The node then counts as having a wrong store: it saves and hands over the log, never leads, and asks for a copy. It is also told of no commit, so it replays nothing.
No file records the verdict. Each start finds it afresh, so there is no crash between "set aside" and "recorded", and a store that was deleted by hand is covered too.

Keeping the log was not enough. If no other node's log reaches its start, it would be the best in every election and no candidate could use it, while `accept-loss` saw nothing
to accept. So such a log counts as lost for as long as that is so. A forced election goes to a node with a sound store, whichever was asked, and `trust` refuses a node that has none.

## Test

- `crash_tests::folder::a_store_is_replaced_whole_and_a_loss_is_on_record` ended by expecting the log to be set aside, which was this bug. It now expects the log to stay, through every crash.
- `crash_tests::folder::a_damaged_store_leaves_what_is_sound_of_the_log`.
- The simulator has the fault `Loss::Store`, in its random runs too, and three stories in `sim/tests/sim/last_copies.rs`, which catch the weakenings `DropLogWithStore` and `CountStrandedLog`.

Both crash tests fail without the fix. On real processes, 70 rounds of a lagging node, a lost disk and a damaged store or label, with kills at random
while the nodes took their copies, all ended with a primary, unattended, and with every acknowledged write.

## Cost

The peers' reports have a new field (protocol 7). Such a node trims no log until it has a copy. Speed was not measured.

## What remains

If every node has lost its store, `accept-loss` no longer goes on with an empty cluster until one node is started on an empty folder.

## Attack
It held in the mixed runs of [B2's attack](002-two-old-disks.md#attack). The only runs that did not recover were the five in which no running node had a store, as is said above.
`a_store_is_replaced_whole_and_a_loss_is_on_record` is as strict as it was: its last step still allows exactly one state, and it reads more of the log. A step before it still has a loss on record.
The simulator's new losses take a third of its empty and damaged disks and a sixth of its old ones. Its checks are the same, and it still catches every mutation.
