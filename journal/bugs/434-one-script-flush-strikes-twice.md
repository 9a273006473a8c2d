# B434: one `SCRIPT FLUSH` took effect twice

Found by a tester of the fixes to scripts and the Python package.

## How it showed

A client got `NOSCRIPT`, sent its script, and got `NOSCRIPT` again. It came with the fix of [B296](296-script-survives-flush.md), and was never released.

## Cause

The primary both raised the generation and, before that was committed, cleared its cache.

## Fix

The primary only raises the generation, to above any in its cache. It remembers that number for when it is a backup.

## Test

`tests/bugs/scripting/one_script_flush_strikes_twice.py`, which fails on the build that was tested.

## On the way

The clearing had been kept since a primary of 0.3.0 deletes the generation. Starting above the cache's own covers that.

## Cost

Flushed scripts stay in the cache of 16 MiB until they are evicted.
