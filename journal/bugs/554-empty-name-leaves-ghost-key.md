# B554: a key with the empty name turns the table of owners into a key

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

A client set `""` during a follow. `KEYS` then listed a key that `DEL` could not delete, and a later import stopped wrongly.

## Cause

The table's field was the stored key, and the empty field is a header.

## Fix

The field starts with a byte. The fields of the import's other tables cannot be empty.

**Cost.** One byte for each listed key.

## Test

`tests/bugs/migration/empty_name_leaves_ghost_key.py`, which was seen to fail without the fix.
