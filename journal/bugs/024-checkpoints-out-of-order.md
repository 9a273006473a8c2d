# B24: a new primary could queue checkpoints out of order

Found by the review of a240445.

## How it showed

Only on a build with a sleep inside `Store::publish`, after an epoch's first record: every backup's digests then differed from the primary's.

## Cause

`publish` made a batch readable before it queued the batch's checkpoint. Replay publishes an epoch's first record, and the driver all later ones,
as soon as it sees the first readable. So a replay thread that lost its core between the two steps was overtaken.

## Fix

`publish` holds a lock from its first step to its last, and a new primary serves only once its first record is past that lock.
The lock alone kept the order, but on the build with the sleep the new primary then refused writes, since its driver was waiting for the lock.

## Test

`a_batch_is_not_published_before_the_checkpoint_of_the_last_is_queued`, in `crates/store/src/lib.rs`, stops one thread between the two steps and publishes from another. It fails without the lock.

`strain::time_records_pile_no_checkpoints_on_a_store_that_is_behind_with_them` failed now and then, and this bug is not why. Sixteen copies on one core
failed six times, and in each of the six the store was not yet congested when the test took its first count (2 to 7 checkpoints were due, not 16).
The test took `Overloaded` to mean congested, but admission control says that too when commits are slow. It also held checkpoints up with a reader, which works for 5 s at a time.
It now holds a shard's lock, which works for as long as it likes, and waits for the congestion itself. Its assertion is the same.
Sixteen copies on one core now pass, and it still fails if a congested store is given more checkpoints.

## Cost

One lock for each batch, which nobody waits for. Not measured.

## Attack

Read only: the order rests on one lock around all of `publish`. The switchovers and kills under load in B19's attack gave no differing digest.
`time_records_pile_no_checkpoints…` has the same assertion and waits. It now also waits until the store is congested, which is the state that it is about, so it is as strict.
