# B101: a short disk merged the same data after every checkpoint

Found by the attack on the fix for B47.

## How it showed

[B47's journal](047-merge-outgrows-inputs.md#attack) foresaw it by reading. With five kinds of data in a partition, and a disk that is short, one new member made the whole partition due again.

## Cause

A merge writes a run for each dictionary that it keeps. Their filters err about each other's objects, that counted as garbage, and another merge made the same runs with the same errors.
For runs of a few objects, one error could make the merge due again at once.

## Fix

The outputs of one merge share a number, in memory, and the estimate of garbage does not ask their filters about each other.

## Test

`outputs_of_one_merge_are_not_merged_again_for_each_others_sake` in `engine/tests/engine/full.rs`. It failed without the fix. The case with a few objects was not staged.

## Cost

The number is not saved, so a restart or a copy may bring one such merge. No format has changed.

## Attack

A backup that was short of room held a hash of 115 MiB with five kinds of text, and took ten checkpoints of one new member. It wrote 65 to 130 KiB for each. But so did a build from before the fix,
so that scene does not show the bug, and the mend has been seen only in the engine's test. Reading it found nothing.
