# B650: a restart for a deleted pool did not wait for the checkpoint past a truncated segment

Found by a tester of the fix of [B587](587-renamed-pool-goes-unnoticed.md).

## How it showed

On both nodes the segments were truncated and the pool was deleted. Both restarted within 0.4 s, and the writes since their last checkpoint were lost.

## Cause

Once the pool has been copied, no checkpoint can be saved.

## Fix

A node's store copies its pool only once the node has seen, after that loss, that its log has no hole. It does not wait if no checkpoint can come, or at a stop.

## Test

`restart_leaves_truncated_log.py`, which its finder saw fail.

## Cost

The copy begins up to 0.1 s later.
