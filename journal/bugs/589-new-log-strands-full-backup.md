# B589: a short restart of one backup strands another whose disk is full

Found by a tester of the fixes to disks.

## How it showed

One backup had no room for a copy. The other was down for 5 s, so the first began its log anew. Then not even `FLUSHALL` brought it back.

## Cause

B102's fix made its sound store count as lost, so it could no longer be swapped or patched.

## Fix

That of [B585](585-new-log-keeps-old-store.md): a node that is short of room does not begin anew.

## Test

`tests/bugs/disk_space/new_log_strands_full_backup.py`. Its finder saw it fail before that fix, and it passed five runs after it.

## Cost

That of B585.
