# B108: `accept-loss` named a position of the wrong history

## How it showed
A tester of the operator's tools had two nodes take 1,000 writes on a restored snapshot, and then started the nodes of the true history, which halted.
`accept-loss` said "after position 1002", and gave up the acknowledged writes 3 to 102. See `tests/bugs/data_loss/accept_loss_names_position_of_other_history.py`. It is what remained of B10.

## Cause
The position was worked out from the logs that answered. A node that has halted reports nothing, and its history may part from theirs anywhere.

## Fix
The position is 0 while a history may be out of sight: while the value names a witness, or while a member is away from a value that was made anew.
A witness could record where its own log parts, but that would be one more field to get right, for a figure that only makes the loss look smaller.

An acceptance also lapses if the loss grows before it is on record. A lone node keeps one until a second starts, and a witness could come in between.

## Test
`the_loss_that_is_named_covers_a_history_that_is_out_of_sight` and `a_loss_is_not_forced_once_a_member_has_shown_that_it_is_greater` in `crates/sim/tests/sim/losses.rs`.
They fail on every seed with `Weakening::NameVisibleLoss` and `ForceGreaterLoss`.

## What remains
Until a witness has started on a restored value, nothing shows that there is another history (B85).

## Cost
In those two states the loss is overstated.

## Attack
The position was still wrong if the first history's nodes answered with empty or damaged disks: [B140](140-loss-of-history-on-lost-disks.md).
With that mended, 35 forks were made under load with real etcd, with up to three elections on each side. The loss was accepted at a random node, for either history.
No write through the printed position was lost, and all nodes ended with the same writes.
