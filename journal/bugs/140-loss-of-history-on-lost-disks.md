# B140: `accept-loss` overlooked a history whose disks were lost

Found by an attack on the fix for [B108](108-loss-named-by-other-history.md).

## How it showed
There were two histories and a value that was made anew. The nodes of the first answered, but with empty folders or damaged logs.
`accept-loss` said "after position 303", and 100 acknowledged writes before that were gone.

## Cause
Only a member that was away was thought to hide a history.

## Fix
On such a value, one that has lost data may too, and the position is 0.

## Test
`tests/bugs/data_loss/accept_loss_overlooks_lost_history.py`, and `the_loss_that_is_named_covers_a_history_whose_disks_are_lost` in `crates/sim/tests/sim/losses.rs`.

## Cost
The loss is overstated when disks are lost together with etcd's value.

## Attack
Nothing new was found. With the first history's folders empty or its logs damaged, in the same record or in two, no write through the position that was named was lost. Each was run once.
