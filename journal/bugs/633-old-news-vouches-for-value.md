# B633: a node that wakes takes old news for proof that the value is the latest

A tester's lead, reproduced by a fixer in the simulator. Six tries on real processes had not shown it.

## How it showed

A node slept through two switchovers and a rollback of the coordinator. It woke, received the news of those elections, and vouched for the old value. Saved writes were lost.

## Cause

Seeing an epoch begin and its leader take office counted as being in touch, by the time at which the node read that.

## Fix

It counts only if the node is in the new sync set. The leader has then had its answer, so the news is fresh.

## Test

`news_of_an_election_that_has_lain_unread_proves_nothing` in `sim/tests/sim/rollbacks.rs` loses a write under `BelieveOldNews`, the old rule.
