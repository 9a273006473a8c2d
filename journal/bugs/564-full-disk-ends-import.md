# B564: a disk that is full for a moment ends an import

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). 0.3.0 has it too.

## How it showed

The import exited at once with "Invalid response when parsing multi response", where it should have waited for five minutes.

## Cause

After a refusal it reads its marks in a transaction. The client library turns any error of `EXEC` into that one, which has no code, and so did not count as transient.

## Fix

It sends `MULTI` and `EXEC` as plain commands, for libraries too.

**Cost.** None.

## Test

`tests/bugs/migration/full_disk_ends_import.py`, which was seen to fail without the fix.
