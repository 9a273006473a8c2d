# B654: a cut-over from a replica that is receiving one large value exits with 0

**Found by:** A tester of the fixes to import.

## How it showed

The master could not be asked, and a value of 8 MB took 4 s to reach the replica. 101 keys were missing.

## Cause

B605's fix watches an offset that moves only after a whole command.

## Fix

A replica that has read more than it has applied is not idle. Redis 6 may not tell that, which [B664](664-lagging-replica-looks-idle.md) deals with. No tester has seen this fix.

## Test

`tests/bugs/migration/large_value_looks_idle.py`, which its finder saw fail twice.
