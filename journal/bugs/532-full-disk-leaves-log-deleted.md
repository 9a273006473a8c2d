# B532: on a full disk a deleted log is not written again

Found by a tester of archives and storage.

## How it showed

Another program filled the disks, and `log/*.log` was deleted on every node. After a clean restart the cluster asked for `accept-loss`.

## Cause

The copy was written past the reserve, which pays out only for writes that go through it.

## Fix

It draws on the reserve.

## Test

`tests/bugs/storage/full_disk_leaves_log_deleted.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.
It often passes there too, once a checkpoint has passed the deleted log. With `idle` it failed in 3 runs of 3.

## Cost

That can use up a reserve which deletions need later.
