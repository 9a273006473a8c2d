# B482: a client's `FUNCTION LOAD` ends a running import's guards

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client set a key and loaded a library. The source's `INCR` then changed that key. The client's `FLUSHDB` emptied the copy, and the cut-over exited with 0, as on 0.3.0.

## Cause

A change of a library ends the watch, so neither keys nor flushes are noted. A running import takes that for no flush.

## Fix

**It is open.** No fix was built. The change could set a flag in the list, and keep the watch. Every reader of the watch would have to heed it.

## Test

`tests/bugs/migration/library_load_ends_all_guards.py`, which the tester saw fail.
