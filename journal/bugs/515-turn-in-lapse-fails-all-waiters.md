# B515: one job that comes in a lapse of the lease fails every waiter

Found by a tester of the promises.

## How it showed

The backups paused for 1.2 s, with no failover. A push that had been admitted just before reached 20 waiters meanwhile, and all got `-NOREPLICAS`. It first showed in a record under random pauses.

## Cause

Only a command's first attempt was held through a lapse. A later turn took the refusal for its answer, and the job stayed to fail the next waiter. A timeout under `ONCE` did the same.

## Fix

Every later attempt ends in one place, which takes such a refusal back. The turn is tried again while the lease may return. Otherwise the waiter gets `-UNBLOCKED`, as at a step-down.

## Test

`tests/bugs/queues/turn_in_lapse_fails_all_waiters.py`, which fails on the build before the fix.

## Cost

None.
