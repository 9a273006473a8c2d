# B553: the source's flush erases the record of a client's

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

A client flushed database 1 of the copy. The source swapped 0 and 1, and flushed 1. Database 0 was empty, with exit code 0.

## Cause

A client's flush left the import the sole writer, and the import's own flush cleared the note.

## Fix

A flush of a database of the copy ends that, so the source's flush is refused. Nothing clears the note.

**Cost.** None.

## Test

`tests/bugs/migration/source_flush_hides_clients_flush.py`, which was seen to fail without the fix.
