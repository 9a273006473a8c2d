# B699: a node restarts when a lagging backup asks for a truncated segment, and loses what only its memory had

Found by a tester of the core.

## How it showed

The logs of three nodes were truncated while one was catching up. The primary read the hole for it and restarted, before its checkpoint past the hole. So did the next leader. Nearly all of 908,000 acknowledged keys were lost.

## Cause

A shipper that met damage after the checkpoint ended the node, so that a start would repair the log from others. That is wrong if memory has those records, and a checkpoint is about to save them.

## Fix

If the segment was truncated, and the node has replayed what the backup asks for, only the stream ends. After the checkpoint the backup gets a copy.

## Test

`tests/bugs/storage/lagging_backup_meets_truncated_log.py`, which fails on the build before the fix.

## Cost

The backup waits for that checkpoint. That wait could be endless at first, which is [B707](707-truncated-primary-waits-for-ever.md).
