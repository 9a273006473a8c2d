# B482: a client's `FUNCTION LOAD` ends a running import's guards

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client set a key and loaded a library. The source's `INCR` then changed that key. The client's `FLUSHDB` emptied the copy, and the cut-over exited with 0, as on 0.3.0.

## Cause

A change of a library ends the watch, so neither keys nor flushes are noted. A running import takes that for no flush.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). A library is an import's while its digest is the same, so a client's `FUNCTION` commands touch no claim. A follower whose claim has gone for any other reason is refused. A flag in the list was weighed, and not built.

**Cost.** See that decision.

## Test

`tests/bugs/migration/library_load_ends_all_guards.py`, which the tester saw fail.
It fails on the build before the fix.
