# B606: a followed claim of Redis 6 drops pending entries that the source keeps

**Found by:** A tester of the operator's tools, by comparing with a replica of Redis 6.2.6. 0.3.0 has it too.

## How it showed

Three of five pending entries were trimmed, and `XAUTOCLAIM` moved all five. After a cut-over with exit code 0, the cluster had two.

## Cause

Redis 6 and 7 send the same `XCLAIM` for a deleted entry. The first means that it has moved, and the second that it is dropped.

## Fix

The mark remembers whether the snapshot came from Redis 6. Each of its claims is then followed by the command with which a load sets a pending entry.
A source that fails over to Redis 7 during the import is still taken for Redis 6, so such an entry stays pending until it is next claimed.

**Cost.** One more command for each entry that Redis 6 delivers.

## Test

`tests/bugs/migration/redis6_claim_drops_pending.py`, which was seen to fail without the fix. CI has no Redis 6, so a proxy changes the version in Redis 7's snapshot. With the real 6.2.6 it also failed before, and passes now.
