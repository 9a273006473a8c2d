# B338: a restore counted keys that had been flushed

Found by a tester of archives, in the review of 0.3.0.

## How it showed

A restore to the position of a `FLUSHALL` printed 30,000 keys, and the cluster had none. The runbook uses that count to catch a point that is one too late. `verify` then gave another digest.

## Cause

It printed the log's total, which includes the spaces that no database has, until they have been deleted in the background. `backup` and `check-backup` did the same.

## Fix

All three print the keys of the databases, which they count from the catalog and the shards' counts in the files that they have just checked.

The digest still changes once the new cluster deletes those keys, or forgets an idle client of `ONCE`. Both are records in its log. The restore says so if any flushed keys are left, and the manual's sentence names both.

## Rejected

Deleting those keys during the restore, to keep the digest still. The state would then no longer be that of the position, which is what the digest is there to show.

## Test

`a_restore_does_not_count_keys_that_a_flush_has_left_to_be_deleted`, and `restore_counts_flushed_keys.py`.

## Cost

Up to 4,096 lookups for each check of a copy. Not measured.
