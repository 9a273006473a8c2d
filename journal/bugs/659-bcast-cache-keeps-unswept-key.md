# B659: a cache with `BCAST` keeps an expired key while its deletion is put off

It is open, and is what the fix of [B616](616-cache-keeps-unswept-key.md) left, as its fixer noted.

## How it showed

A slow script had reserved every key. 3 s after a key's deadline a read answered nil, and none of six clients with `BCAST`, on three nodes, had been told.

## Cause

A node notes a key's deadline when a tracking client reads it. With `BCAST` it notes no reads, so only the deletion invalidates the key, and the script holds that back. So does an import, which was not tried.

## Fix

None yet. Letting the sweep pass a reservation was rejected in B616.

## Test

`tests/bugs/messages/cache_keeps_unswept_key.py bcast`, which is expected to fail. It passes with `control`.
