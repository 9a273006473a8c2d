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

Its first scene was unsteady. It took every free byte for 3 s, beginning while the checkpoint of its writes was under way. Each try of that checkpoint
drew on the reserve, and the script took that too. With under 6 MiB left, the copy of 10 MiB did not fit, and deletions were refused, which the script took for having no primary.
Now it waits for the checkpoint, takes only what is free, and checks that the reserve is there. It also checks the keys after the restart.
It passed 42 runs of each case on busy cores. With the fix taken out, `idle` failed in 3 runs of 3. The log that is lost without a reserve is [B694](694-deleted-log-is-lost-without-reserve.md).
What `idle` did is now the only case.

## Cost

That can use up a reserve which deletions need later.
