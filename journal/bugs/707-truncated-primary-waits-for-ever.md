# B707: a primary with a truncated segment takes no more writes

Found by a tester of the fix of [B699](699-lagging-backup-meets-truncated-log.md), which caused it. No release had that fix.

## How it showed

The primary's log was truncated, and the only member that could confirm its writes needed that part. It was alone in its zone, or the link to the other backup had failed. Writes stopped until an operator stopped the primary.

## Cause

The member waited for the checkpoint past the hole, and that checkpoint's mark waited for the member to confirm it.

## Fix

A shipper that meets the hole begins a checkpoint without a mark, as a clean stop does. The member then gets a copy of it.

## On the way

Restarting after a few seconds, as before B699, would end the wait too. It was rejected, since memory may have the only copy of those writes.

## Test

`tests/bugs/storage/truncated_primary_waits_for_ever.py`, also with `cut`. Both fail with only the fix of B699.

## Cost

That stretch of the log has no digest to compare on this node.
