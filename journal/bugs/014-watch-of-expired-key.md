# B14: `WATCH` of an expired key missed later writes

Found by the review of a240445.

## How it showed

One client watched a key that was past its deadline and not yet swept. Another set it and deleted it again, and the first one's
block still ran, so one token was spent twice (`tests/bugs/requests/watch_misses_writes_to_expired_key.py`).

## Cause

So that the sweep should not count as a change, such a watch failed only if the key was alive at `EXEC`.

## Fix

Any later write fails the watch, except the deletion of the very version that was watched. A key's versions cannot show that:
those of one batch are merged, and replaced ones are dropped. So each shard keeps one more position, after which none of its deleted
headers was written. A transaction that only deletes a header raises it to that header's position. Any other deletion, and
`FLUSHALL`, raises it to its own. If the key is absent at `EXEC`, the watch fails when the key was written and that position is after the `WATCH`.

## Test

`watch_of_an_expired_key_notices_writes_that_are_gone_again`, in `crates/abreast/tests/contract/transactions.rs`. It fails without the fix.

## Cost

One more lookup in memory for each deleted key on the primary; not measured.

## What remains

It errs only towards failing the block, as `WATCH` here always could. The sweep counts as a change on a backup, since the log does not
say whether a deletion hides a write. It also does on the primary if another key of the same shard, one of 4,096, was both written and deleted meanwhile, or after a `FLUSHALL`.

## Attack

An expired key was watched on the primary and on a backup, and then written and removed in eight ways, before and after the sweep.
One was missed on the primary: `SET … PXAT` with a past deadline only deleted the old header, and so passed for the sweep. It now puts a header
first. `watch_of_an_expired_key_notices_writes_that_are_gone_again` has that case, which failed before.
Eviction, a rebuild and a failover were only read: every way in which a header is forgotten leaves a position that is no earlier than its write.

A second reader checked the `put` before the `delete` in `header.rs`: it leaves a deletion in the record as before, and only marks the key as having been written.
