# B478: a load overwrites a key written during its check for clashes

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client's `SET … NX` was confirmed during the check. The import replaced the value without `--replace`, and exited with 0, as on 0.3.0.

## Cause

The check comes before the claim, and the fix of B455 tested a load's keys only if somebody had written since the claim.

## Fix

They are tested whoever has written. Sparing the sole writer of an empty cluster was rejected: a command does not know its import's name, which that would take.

**Cost.** One more lookup for each key of a load without `--replace`. Not measured.

## Test

`tests/bugs/migration/write_during_check_is_replaced.py`, which the tester saw fail.
