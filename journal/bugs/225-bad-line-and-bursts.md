# B225: a bad line in one log and two bursts in the other were not joined

Found by a tester who attacked the fix for [B220](220-bad-line-not-joined.md). The limit that [B204](204-join-solves-for-wrong-value.md) put on a search caused it.

## How it showed

One log had a bad data line in 12 rows of a batch, and the other had two bursts of 40 bytes between them. Every byte had a sound copy, and `f9b4d84` joined them. Now the cluster stopped or, if it was the last write, served the value before.

## Cause

The line fills a lane of the checksum, so the usual search makes too few choices. B220's searches allow for one run of other damage, or for ten lines.

## Fix

A third search takes the line that differs in most rows as one choice, and divides the rest into at most nine parts. Like the others it tries at most 2^10 choices, and its result must be the only one that passes.
Bursts beside two lines are still not joined, which is part of [B131](131-sound-records-not-found.md).

## Test

`a_bad_line_is_joined_with_several_bursts_between_its_flips` in `log/src/disk/joining.rs`, and `tests/bugs/log_repair/join_is_missed.py bursts last`. Both fail without the fix.

## Cost

Up to 1,024 more tries for copies with a crowded lane, which adds about a quarter to the worst odds of a wrong join.

## Attack

A tester joined 120 random batches, each with a line and 2 to 8 bursts off its column. But a burst that crosses the column, in a row that the line spared, defeats the search, though `f9b4d84` joined it.
That is `join_is_missed.py cross last`, which B131's fourth fix has mended within B204's limit.
With a value that was crafted so that two flips cancel, the new search also made a wrong join, and made a right one ambiguous. That is the cost above.

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
