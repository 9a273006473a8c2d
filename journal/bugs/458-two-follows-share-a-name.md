# B458: two followed sources overwrite each other's new keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

Both sources made a key of one name after their snapshots. One's `DEL` deleted the other's, and both imports exited with 0, as on 0.3.0.

## Cause

The cluster lists the keys that clients write, but not those of other imports.

## Fix

[The primary knows whose each key is](../decisions/import-owners.md). Another import's key is not this one's, so the second follower stops before it, and names it. Listing imports' keys had been rejected because the list was bounded. It has no bound now, and lists only exceptions.

**Cost.** See that decision.

## Test

`tests/bugs/migration/two_follows_share_a_name.py`, which was seen to fail.
It fails on the build before the fix.
