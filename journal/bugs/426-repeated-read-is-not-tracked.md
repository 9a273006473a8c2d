# B426: a read that `ONCE` repeats is not tracked

Found by the fixer of [B270](270-once-repeat-skips-select.md), by reading.

## How it shows

A connection with `CLIENT TRACKING ON` repeats `ONCE c 2 GET a`. It gets the saved value, and no invalidation, though the key has changed.

## Cause

Keys are tracked as their commands run, and a repeat runs none.

## Fix

A repeat of anything but a plain write invalidates its connection's whole cache. Tracking only its keys was rejected, since a script's are not known without running it.

## Test

`a_read_that_once_repeats_cannot_stay_in_a_cache` in the contract's tests, which fails on 0.3.0.

## Cost

Such a repeat empties a cache. It usually comes on a new connection, whose cache is empty.
