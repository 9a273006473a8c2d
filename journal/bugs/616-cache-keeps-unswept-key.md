# B616: caches keep an expired key while its deletion is put off

A tester read it in the code, and its fixer reproduced it.

## How it showed

A slow script had reserved every key. 3 s after a key's deadline, reads answered nil, and no tracking client had been told.

## Cause

A key was invalidated only by its deletion. Such a script holds the sweep back, and so does an import.

## Fix

A node keeps the deadline that a tracked key had when it was read, and invalidates the key 1 s after that, if nothing else has.
With `BCAST` it does not know what a client has read, so that client is still told at the deletion, as in Redis and as the manual says.

## Test

`tests/bugs/messages/cache_keeps_unswept_key.py`, on all nodes. It fails on the build before the fix.

## On the way

Letting the sweep pass a reservation was rejected. The script's second run is not validated, and could find half of a collection gone.

## Cost

A tracked key that has a deadline counts 64 more bytes. A tracked read of several keys reads their headers twice, if one has a deadline.

## What remains

[B659](659-bcast-cache-keeps-unswept-key.md), which has been mended since.
