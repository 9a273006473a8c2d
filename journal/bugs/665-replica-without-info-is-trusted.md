# B665: a cut-over from a lagging replica exits with 0 if the source's user lacks INFO

**Found by:** A fixer, while reading the fix of B605.

## How it showed

The replica's link had stalled, and 100 writes were missing.

## Cause

Without `INFO`, the source was taken for a master.

## Fix

`HELLO`, which every user may send, must say that it is one.

**Cost.** A cut-over from a replica fails unless its user has `info`, which the manual has always asked for.

## Test

`tests/bugs/migration/lagging_replica_looks_idle.py` with `no-info`, which was seen to fail without the fix.
