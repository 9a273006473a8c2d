# B599: a source's flush makes a resumed import forget a refused library

**Found by:** A tester of imports left it as [a lead](../measurements/leads-of-import.md), which a fixer reproduced.

## How it showed

A followed `FUNCTION LOAD` was refused, and the source ran `FLUSHALL`. The importer was killed. The next run cut over with exit code 0, and the cluster had another library than the source.

## Cause

The cluster counts a lane's failed blocks beside its mark. A flush deletes both, and the block's end wrote only the mark again. Libraries outlast a flush.

## Fix

A followed block carries the count from its start to its end. It costs nothing.

## Test

`tests/bugs/migration/source_flush_forgets_failures.py`, which was seen to fail without the fix.
