# B486: an import reports a flush that came before it began

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

On a cluster in use, a file's import was killed, the database was flushed, and a newer file was imported. The copy was exact, but the import named the database, and exited with 1. 0.3.0 exits with 0.

## Cause

A claim joins the watch of any import whose hold is in force, even a dead one's, and inherits its flushes and keys.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). A new claim starts with no losses, and a flush counts only against the imports that had written that database.

**Cost.** See that decision.

## Test

`tests/bugs/migration/new_file_inherits_flush.py`, which the tester saw fail.
It fails on the build before the fix.
