# B219: copies that only seem cut short are not joined

**Found by** a tester, in an attack on the fix for [B207](207-large-torn-write-holds-up-restart.md), which caused it.

## How it showed

A value ended in zeros. In one log the sector with its last other byte read as zeros, and the other log had a flipped bit further on. The cluster stopped. If it was the last write, `GET` gave the older value.

## Cause

Such copies end in zeros and agree as far as each goes, as those of a torn write do. So they were not searched.

## Fix

The shortcut is undone. The bytes do not tell the two cases apart at any size, so no limit on it would be safe.

## Test

`copies_that_only_seem_cut_short_are_joined` in `log/src/disk/joining.rs`, up to 2 MiB, and `tests/bugs/log_repair/join_is_missed.py tail last`. The shortcut's own test went with it.
With this, B220 and B221, the tester's random damage lost none of 2,823 joins that the program made before B131's third fix, and made no wrong one.

## Cost

All of B207 is open again. No format or message changes.

## Attack

A tester ran the first case again, and eight random kinds of damage, and found no fault in this fix.

## Outcome

This search has been replaced by [checks for each piece](../decisions/log-checks.md). The script still guards the same damage.
