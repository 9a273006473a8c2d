# B642: a node with no room to put back its deleted runs restarted, and so destroyed its store

Found by a tester of the fix of [B587](587-renamed-pool-goes-unnoticed.md), which caused it. No release has it.

## How it showed

A restored cluster had 231 MB in runs and 110 MB free. The files in `store/` were deleted. Each node put back its small pool and restarted, which closed the only copies of half its runs.

## Cause

A run that did not fit was passed over, and only the pool's size decided on the restart. And a pool that had been copied forced the restart even if the manifest could not then be saved.

## Fix

The pool, the lost runs and the manifest must fit together, or nothing is copied and the node goes on in its open files. It restarts only once the manifest has been saved.

## Test

`restart_drops_deleted_runs.py`, which its finder saw fail.

## Cost

None.
