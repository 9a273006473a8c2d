# B203: a join takes the first choice that passes, and nodes diverge

**Found by** a tester, in an attack on the third fix for [B131](131-sound-records-not-found.md). It came with the earlier ones.

## How it showed

Two logs had the top bit of every 64th byte of a batch flipped, by turns, in 16 rows. So every byte had a sound copy. The value was a list of counters, which the tester had searched for.
In 8 runs of 13 one node then served bytes that nobody wrote, and `verify` said that the nodes differ. In 3 both were wrong.

## Cause

Two choices passed the checksum, for the reason in [B204](204-join-solves-for-wrong-value.md). A search stopped at the first, and each node began from its own copy.

## Fix

In `log/src/disk/joining.rs`:

- Every search goes on to its end, for the header and for the records. A join is taken only if all that pass are the same, from all searches and all pairs of copies. Otherwise the batch stays lost, as in B131.
- The copies are sorted by their bytes, so nodes that have the same copies try the same choices.

Nothing is searched if a copy passes as it is. Nor is it if the copies differ in over 128 bytes and the guess for bad sectors, or the vote, passes. Each is one try, and so as sure as any batch that is read.
A node also does not wait for a third copy once two have given a join. So nodes can still differ, but only by the odds in B204.

## Test

- `no_join_is_made_if_two_choices_pass` in `log/tests/log/remains.rs`, from the side of each node. Its value is made so that two flips cancel, among four places, which B204's limit allows.
- `tests/bugs/log_repair/wrong_join_is_accepted.py sound`.

Both fail without the fix.

## Cost

A search that succeeds now takes as long as one that fails. A batch with two choices that pass is not restored, though one is right. No format or message changes.

## Attack

A tester compared the joins with those of the program before, on random damage and on real nodes. None was wrong, and none differed between nodes. But the sorting lost some of three copies: [B221](221-join-depends-on-first-copy.md).

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
