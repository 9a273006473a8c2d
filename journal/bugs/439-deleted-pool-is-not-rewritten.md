# B439: a node whose pool had been deleted restarted, which destroyed its only copy

Found by the tester of the fixes for disks and archives. The fix of B367 caused it, and no release has it.

## How it showed

`store/pool` was deleted on three nodes. At the next checkpoint all restarted, and no node had the data. 0.3.0 went on from its open handle, and would have lost it at its next restart.

## Cause

The missing name counted as damage, and the restart closed the last handle.

## Fix

The checkpoint first copies the open pool back under its name, with any runs' own files that went with it, and saves its manifest. The node then restarts in place on that copy, and sets nothing aside. If the copy does not fit, the store waits for room as on any full disk.

## Rejected

Going on in the copy without a restart. Merges write to the pool all the while, and every read would need a handle that can be swapped.

## Test

`a_store_whose_files_are_deleted_writes_them_again_at_its_next_checkpoint`, and `deleted_pool_is_not_rewritten.py`.

## Cost

Until the restart the pool takes its room twice, and checkpoints wait for the copy.
