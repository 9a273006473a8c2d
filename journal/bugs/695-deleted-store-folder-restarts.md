# B695: deleting `store/` makes a node restart, which destroys a pool that has no room to be copied

Found by a tester of the core. [B642](642-restart-drops-deleted-runs.md) had mended this for deleted files.

## How it showed

`rm -r DIR/store` ran on two nodes whose disks were over half full. About every second time a node failed with "No such file or directory", and restarted. All data was lost in 4 runs of 8.

## Cause

Idle compaction asks for the free space of the store's folder, which is missing for up to 100 ms. That error was fatal.
So was the same error from a save, if the folder or the manifest's draft was deleted at that moment.

## Fix

The engine asks for its free space in one place, which falls back on the folder above. A save that finds a name missing is tried again, up to ten times.

## Test

`tests/bugs/storage/deleted_store_folder_restarts.py`. It failed in 4 runs of 4 on the build before the fix.

## Cost

None.
