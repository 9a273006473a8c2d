# B204: a join solves for a value that nobody wrote

**Found by** a tester, in an attack on the third fix for [B131](131-sound-records-not-found.md), which caused it.

## How it showed

As [B203](203-join-takes-first-choice.md), but in 21 rows, one of which was struck in both logs. So no choice was right. Exactly one passed, both nodes served eight wrong bytes, and `verify` found them identical.
Before that fix the cluster stopped.

## Cause

The searches reckoned that a wrong choice passes by odds of 2^-64. But within a block of 1 KiB, each 8-byte lane of XXH3 is a plain sum of products of 32-bit halves.
Flips of the same bit in several rows, as a bad data line makes them, cancel there by odds of 2^-32 to about 2^-36. The tester measured this on a model of one lane, with values of noise:

| flips | places | a wrong join exists | as reckoned |
| --- | --- | --- | --- |
| bit 63, in 16 rows | 15 | 5 in 4,000,000, or 2^-20 | 2^-49 |
| bits 31 and 63, in 11 rows | 21 | 28 in 1,000,000, or 2^-15 | 2^-43 |

## Fix

No search makes more than ten choices in one lane of one block (`log/src/disk/lanes.rs`). Those by bits and by columns are left out if they would. Those by parts and by likeness make fewer choices.
A wrong join must cancel in the very lane and block where no choice is right, so the choices made elsewhere do not help it.

The odds of a wrong join are then about 2^-22 for each search, if the damage is of that kind and the search has no right choice. That is 2^10 choices at 2^-32, which is a reckoning for the worst pattern that we know, and no proof.
With damage that has no pattern they are 2^-24 at 40 places, and half of that for each place less. They cannot be made zero: one damaged copy can pass too, by 2^-32, and XXH3 does not resist a value that is made for its damage.

## Test

`no_wrong_join_is_made_of_many_flips_in_one_lane_of_the_checksum` in `log/tests/log/remains.rs`, and `tests/bugs/log_repair/wrong_join_is_accepted.py hopeless`. Both fail without the fix.

## Cost

Copies with over ten small places in one lane of one block are no longer joined, unless fewer parts cover them. Up to 16 were before the third fix. That is now part of what remains of B131.
It takes a pattern, or bad luck: 40 places at random in one KiB are so crowded about one time in twenty. No format or message changes.

## Attack

A tester compared the joins with those of the program before, on random damage and on real nodes. None was wrong, and none differed between nodes. But the limit lost some that take only two turns: [B220](220-bad-line-not-joined.md).

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
