# B479: a key deleted while an import starts keeps it from going on

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

An application deleted its jobs in database 1 while a follower started. After a kill, the next run took a job for a part of the copy, and advised `--flush`. It was never released.

## Cause

The watch starts at the claim, and the cluster's own keys are scanned later. A key deleted in between was listed as written, but not as the cluster's own.

## Fix

After the scan, each listed key that no client created, and that the snapshot lacks, counts as the cluster's own.

**Cost.** One more request at the start.

## Test

`tests/bugs/migration/deleted_own_key_blocks_resume.py`, which the tester saw fail.
