# B286: after `RENAME`, a `ZADD` that changes nothing counts as a write

Found by a tester of commands, in the review of 0.3.0.

## How it shows

After `RENAME` of a sorted set of over 8 members, `ZADD` of a member's own score answers 0. But subscribers get `zadd`, and a watcher's `EXEC` gets nil.

## Cause

`Map::update` compared the scores' bytes. `ZADD` stores them without trailing zeros, and a set that is filled from another's order has all eight.

## Fix

It compares the scores. Trimming them as a set is filled was rejected, since that would not mend the sets that are stored already.

## Test

`unchanged_score_counts_as_write.py`, and `a_score_that_stays_the_same_is_no_write_however_its_set_was_built` in the contract's tests.

## Cost

Two scores are decoded when a member is updated. Not measured.
