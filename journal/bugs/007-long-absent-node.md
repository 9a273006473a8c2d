# B7: a node that had missed 64 epochs set the last copy aside

Found by the review of a240445.

## How it showed

- `tests/bugs/data_loss/long_absent_node_discards_last_copy.py`: a node misses 66 switchovers, the other disks are lost, and `accept-loss` goes on empty.
- `tests/bugs/data_loss/last_sound_node_discards_its_copy.py`: failed elections use up 64 epochs in under a second, and the one sound node then sets its data aside.

## Cause

The coordinator kept the ids of the last 64 epochs and the floor's. A start took data of any other for foreign.

## Fix

- An epoch that leaves the last 64 is forgotten only if nobody took office in it. Of the others 1,024 are kept, since the value is sent whole in every swap.
- A failed epoch has only its leader's empty first record. A log that ends in such records is judged by what comes before them.
- Data that still cannot be judged stays in place as `Footing::Unproven`. The node sends no outline of its log, so it is never matched, and gets a copy. The old store then goes to `kept/`.
  Such data ends before the floor, so no ordinary election can choose it. A forced one does, if no node in reach has proven data.

## Test

- `config::tests::no_number_of_failed_elections_pushes_out_an_epoch_that_took_office`.
- `crash_tests::folder`: `data_that_is_too_old_to_be_checked_stays_in_place_unproven` and `the_first_records_of_leaders_that_failed_leave_a_log_proven`.
  These three fail without the fix. `a_copy_takes_the_place_of_unproven_data_whole` crashes the installing of a copy at every step.
- `cluster/tests/cluster/foreign.rs` has whole nodes replace such data, and go on with it.
- The simulator has the faults `Loss::Forgotten`, in its random runs too, and `Loss::Fork`. Two stories in `sim/tests/sim/last_copies.rs` use them, and catch the weakening `BelieveUnproven`.

## Cost

The coordinator's value grows by about 27 bytes for each change of primary, up to 28 KiB. Its format is the same. The peers' reports and requests change (protocol 7). Speed was not measured.

## What remains

A node that has missed over 1,024 changes of primary needs a whole copy, and only `accept-loss` can use its data. The same goes for the epochs that a240445 had already forgotten, or that were among its last 64.
If such data is in fact from a fork of this cluster, and is all that is left, `accept-loss` goes on with it. `status` says beforehand that it could not be checked.

## Attack
It held in the mixed runs of [B2's attack](002-two-old-disks.md#attack). That `accept-loss` may use a fork's data is [B88](088-accept-loss-uses-fork.md).
