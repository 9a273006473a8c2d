# B563: the owners of long keys take a write over 64 MiB

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

During an import, an `MSET` of 180,000 names of 201 bytes was refused as too large. The source's stopped the import.

## Cause

The record had each name again, in the table of owners.

## Fix

A name of over 16 bytes is listed under its digest. **That is partial:** each listed key still adds about 30 bytes, so a write of a million keys has half its room. Leaving the entries out of the limit was not tried, since the log's format has that limit too.

**Cost.** A BLAKE3 digest for each lookup of such a key. Not measured.

## Test

`tests/bugs/migration/owners_push_write_over_limit.py`, which was seen to fail without the fix.
