# B220: a bad data line in one log, and a bit in the other, are not joined

**Found by** a tester, in an attack on the fix for [B204](204-join-solves-for-wrong-value.md), which caused it.

## How it showed

One log had twelve flips at steps of 64 bytes, and the other one flip among them. The cluster stopped. If it was the last write, `GET` gave the older value.

## Cause

A search may make only ten choices in a lane, so it merges parts, at the narrowest gaps first. Those are the gaps around the other log's bit, which are the only ones that matter.

## Fix

If two copies are too crowded for the full search by parts, `by_bad_line` in `log/src/disk/joining.rs` makes two more:

- One copy is right but for a single run of parts, out of up to 32. That is at most 992 choices.
- Each byte of a row is right in the same copy in all rows, if the copies differ in at most ten of the 64. That is at most 2^10.

Both keep to B204's bound for a search, begin from the sorted copies, and count only if no other join passes.

## Test

`a_bad_line_is_joined_with_other_damage_among_its_flips` in `joining.rs`, and `tests/bugs/log_repair/join_is_missed.py line last`.

## Cost

Crowded copies get two more searches, each with B204's odds of a wrong join: at worst about 2^-20 in all, where it was 2^-22. No format or message changes.
A line that strikes both copies by turns is still not joined, nor one with several stretches of the other's wide garbage among its flips. That is part of [B131](131-sound-records-not-found.md).

## Attack

A tester found the fix incomplete: [B225](225-bad-line-and-bursts.md).

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
