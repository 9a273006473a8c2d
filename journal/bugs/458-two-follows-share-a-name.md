# B458: two followed sources overwrite each other's new keys

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

Both sources made a key of one name after their snapshots. One's `DEL` deleted the other's, and both imports exited with 0, as on 0.3.0.

## Cause

The cluster lists the keys that clients write, but not those of other imports.

## Fix

**It is open.** No fix was built. Listing imports' keys would fill the list at once, and shards could then not resume. Refusing a second follower that is no shard would break sound uses, and a dead run looks alive for ten minutes. An owner on each key would do it, and changes the stored format.

## Test

`tests/bugs/migration/two_follows_share_a_name.py`, which was seen to fail.
