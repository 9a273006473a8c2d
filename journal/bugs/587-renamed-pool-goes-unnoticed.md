# B587: a renamed pool goes unnoticed until the next checkpoint

Found by a tester of the fixes to disks. It is open.

## How it showed

On a quiet cluster, `store/pool` got a hard link elsewhere and was deleted, on every node. After a clean restart none had a store. A rename does the same. The data survives under the other name.

## Cause

Between checkpoints, the pool counts as deleted only if it has no name at all. [B531](531-renamed-log-goes-unnoticed.md) mended this for the log alone.

## Fix

None has been tried. Going by the path must first be shown safe for a store that is set aside while it is open, whose path then leads to its successor's pool.

## Test

`tests/bugs/storage/renamed_pool_goes_unnoticed.py`, which is expected to fail.
