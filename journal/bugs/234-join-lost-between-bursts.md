# B234: B131's fourth fix lost joins that were made before

Found by the tester who attacked that fix. The damage is crafted, and no release had the bug.

## How it showed

One log has a bad data line in 12 rows of a batch. The other has garbage on both sides of one of those flips, with that byte right, and eight more bursts.
The cluster stopped or, if it was the last write, served the old value. Before that fix the value was served.

The tester gave both builds random pairs with a line in 11 to 15 rows and 1 to 10 bursts, which spared the line's flips. No join was wrong.

| bursts | pairs | joined before | joined after | lost |
| --- | --- | --- | --- | --- |
| anywhere, in the other copy | 8,818 | 6,877 | 7,694 | 655 |
| anywhere, in either | 8,652 | 6,948 | 7,211 | 331 |
| often aimed at the line's flips | 8,772 | 7,795 | 5,678 | 2,545 |

## Cause

`around_line` gives a byte of the line's column to a burst if both its neighbours differ. That guess replaced [B225](225-bad-line-and-bursts.md)'s, which gives the whole column to the line. Each is right for other damage.

## Fix

Both searches run. As ever, a join is taken only if no other has passed.

## Cost

Crowded copies get up to 2^10 more tries. By [B204](204-join-solves-for-wrong-value.md)'s reckoning, the odds of a wrong join where there is no right one rise by a quarter, to 1.2 in a million at worst.

## Tests

`join_is_missed.py beside last`, and `a_bad_line_is_joined_with_bursts_on_both_sides_of_a_flip` in `joining.rs`.

## Attack

A tester read it, found the former search restored unchanged, and ran eight cases of joins. No random pairs were tried.

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
