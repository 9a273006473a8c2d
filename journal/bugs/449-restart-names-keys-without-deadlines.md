# B449: a resumed import names writes to keys that are there

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

After a stop of some seconds in which one key expired, an `HSET` on a lasting hash was named, and the exit code was 1. The copy was exact, and 0.3.0 gave 0.

## Cause

The fix of [B320](320-resumed-follow-reads-expired-key.md) doubted commands without looking at their keys.

## Fix

`IMPORT EXPECT` comes before a doubted command for each of its keys, and fails only if that is missing. Renewals are named in any case, as the manual of 0.3 promises, and so is `SORT`, which reads keys that it does not name.

**Cost.** One more command for each doubted key. Not measured.

## Test

`tests/bugs/migration/restart_names_keys_without_deadlines.py`, which the tester saw fail.
