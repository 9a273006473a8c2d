# B28: a key that was deleted and made again made replay quadratic

Found by the review of a240445.

## How it showed

With `DEL` and `SADD` of one key 50,000 times a second, a paused backup never caught up, and a restart took 147 s.
The destination of a `*STORE`, and a key that changed its type, did the same. The scripts are in `tests/bugs/`, under B28.

## Cause

Each clear adds a generation, which stayed until it was published, and each write went over all generations to add up their sizes.
The oldest batch starved as in [B27](027-hot-member-replay.md), and one batch can hold hundreds of clears.

## Fix

B27's, and three more things.

- A worker installs only a batch's last clear of a key, and none of the members that it deletes.
- The store drops a small generation that begins and ends in one batch, since nobody can read it. That holds for every strategy, and on the primary.
- A write finds its generation by binary search, and measures only that one.

The script's backup now caught up on 500,000 records in about 1 s, and writes resumed 0.8 s after a restart (one run each, on a busy machine).

## Test

In `replay/tests/replay/backlog.rs`: `a_key_that_is_deleted_and_made_again`, `the_destination_of_a_store` and `a_key_that_changes_its_type`. Before the fix, twice the backlog took four times the steps in each.
`one_batch_leaves_one_generation_in_whatever_order_its_clears_come` (`store/src/mvcc/shard.rs`) fails without the second point.

## Cost

As for B27. No format or protocol has changed.

## Attack

The runs of [B27's](027-hot-member-replay.md#attack) had a key that was deleted and made again, a `*STORE` destination and a change of type, and the model had clears in every order. Nothing was found.
