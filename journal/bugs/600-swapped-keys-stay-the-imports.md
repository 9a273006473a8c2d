# B600: keys that a client has swapped away from a dead import stay that import's

**Found by:** A tester of imports left it as [a lead](../measurements/leads-of-import.md), which a fixer reproduced.

## How it showed

A load was killed, and a client moved its keys aside with `SWAPDB 0 5`. The next run, with no `--replace`, deleted one of them when the source used that name in database 5, and exited with 0.

## Cause

A new run inherits the right to delete a dead run's keys. A swap changed no key's owner, and the new claim forgot that there had been one.

## Fix

A claim lists the databases that others have swapped its keys into, and hands that on until they are flushed. A dead run's keys there count as written by somebody else: they are named, and never deleted unasked.

The first form also doubted keys that had been swapped straight back. An older test failed on that, and is unchanged.

**Cost.** Up to two bytes in the catalog, where 0.3.0 does not read. Such a second run exits with 1.

## Test

`tests/bugs/migration/swapped_keys_stay_the_imports.py`, which was seen to fail without the fix.
