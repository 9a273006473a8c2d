# B674: an import lowers a stream's `max-deleted-entry-id`

**Found by:** A tester of the operator's tools left it as a lead, which a fixer reproduced.

## How it showed

After `XDEL` of the newest entry and an `XSETID` below it, the copy's `XINFO STREAM` differed. The exit code was 0.

## Cause

One `XSETID` refuses such a pair of ids, so the import lowered one.

## Fix

Such a stream gets two commands.

## Test

`tests/bugs/migration/odd_values_differ.py` with `stream`, which was seen to fail without the fix.
