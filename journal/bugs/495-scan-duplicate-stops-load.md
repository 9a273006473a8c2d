# B495: a key that `SCAN` gives twice stops a load

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A source's table shrank while it was read key by key. The load stopped halfway with exit code 1, in about one attempt of six. 0.3.0 copies it.

## Cause

The repeat is kept, and the guard of B455 refuses the load's own key. By the code, since the fix of B478 that takes no client's write.

## Fix

The reader keeps a 128-bit hash of each name in the database, and skips repeats. That costs the tool 20 to 40 bytes of memory a key.

## Test

`tests/bugs/migration/scan_duplicate_stops_load.py`, which the tester saw fail.
