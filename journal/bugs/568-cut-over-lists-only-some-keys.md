# B568: a cut-over does not say that its list of changed keys is cut short

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

A client deleted 1,500 copied keys. The cut-over listed 1,000, and no more was said.

## Cause

`IMPORT STATUS` names at most that many, so that its reply is bounded.

## Fix

A full list ends with a line that says so. Paging through all of it was not built.

**Cost.** None.

## Test

`tests/bugs/migration/cut_over_lists_only_some_keys.py`, which was seen to fail without the fix.
