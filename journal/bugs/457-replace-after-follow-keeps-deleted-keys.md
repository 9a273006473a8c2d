# B457: `--replace` after a killed follow keeps keys that the source deleted

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A plain import followed a killed one. A deleted token stayed, and the exit code was 0, as on 0.3.0.

## Cause

Only an unfinished load counted as an earlier run.

## Fix

So does following that never cut over, and the keys that the new snapshot lacks are named. Deleting them was rejected: that copy was whole, and the source may since have restarted empty.

**Cost.** The cluster's own keys are then named too. Not measured.

## Test

`tests/bugs/migration/replace_after_follow_keeps_deleted_keys.py`, which was seen to fail.
