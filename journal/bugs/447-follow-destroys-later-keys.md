# B447: followed commands destroy keys that clients create during the import

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A client's `job:7` was deleted, and its `total` of 500 became 501, with exit code 0, as on 0.3.0.

## Cause

Only a second run read the list of clients' keys. We had known that, and had left it open.

## Fix

The cluster checks each followed command against the list, in its block. One that names a key which a client created fails, and is named. Having the importer poll the list was rejected, since a write could come between.

**Cost.** A lookup for each followed key, once others have written. Not measured.

## Test

`tests/bugs/migration/follow_destroys_later_keys.py`, which the tester saw fail.
