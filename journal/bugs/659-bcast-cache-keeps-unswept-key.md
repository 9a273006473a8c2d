# B659: a cache with `BCAST` keeps an expired key while its deletion is put off

It is what the fix of [B616](616-cache-keeps-unswept-key.md) left, as its fixer noted.

## How it showed

A slow script had reserved every key. 3 s after a key's deadline a read answered nil, and none of six clients with `BCAST`, on three nodes, had been told.

## Cause

A node notes a key's deadline when a tracking client reads it. With `BCAST` it notes no reads, so only the deletion invalidates the key, and the script holds that back. So does an import, which was not tried.

## Fix

While a node has such a client, it follows the expiry index, 1 s behind the log's time, and invalidates each key that it still finds there (`tracking/overdue.rs`).
Every node has the index, so no format changes, and nothing is kept for each key. A renewed key is listed at an earlier deadline, so its shard is read from that entry on until the real one has passed.

## On the way

Noting deadlines as the feed passes their writes was rejected. It misses keys that were written before the client came, and takes memory for each.

## Test

`tests/bugs/messages/cache_keeps_unswept_key.py bcast`, also with `renewed`. Both fail on the build before the fix.

## Cost

Such a node makes 4,096 short reads twice a second, if any key has a deadline. A key whose deletion is late is invalidated twice.
