# B99: a quota that was used up was not a full disk

Found by a review of the fixes for full disks.

## How it showed

A review of the fixes for full disks gave four nodes a simulated disk each, with a quota of 48 MiB, and wrote until it was used up. No write was refused as on a nearly full disk.
The logs used up the reserves and then waited, the cluster lost its backups, and not even `FLUSHALL` could be saved.

## Cause

`EDQUOT` was retried as `ENOSPC` is. But everything else goes by the free space that the disk shows, and a user's or a group's quota does not show there.
So no node became short, and none released its reserve to a checkpoint or a merge. A folder's quota does show, and was not affected.

The probe that tells a bad sector from a disk that is away also took `EDQUOT` for a disk that is away.

## Fix

When a write is refused by a disk that shows plenty of room, the node finds out by bisection how much its reserve can grow. If a quota ends that, the rest of what the disk shows counts as hidden,
and the usual rules apply. While the node then waits for room and merges nothing, it measures again every 2 s, so that it notices a higher quota.
Asking the kernel for the quota would not work on every file system, nor in most containers.

## Test

`room::a_quota_that_is_used_up_is_a_full_disk` (cluster) fills the quotas, wipes, fills them again and raises them. It failed without the fix.
`a_quota_is_measured_once_it_has_refused_a_write_and_forgotten_once_it_is_lifted` is in `reserve.rs`. The simulated disk has `set_quota`. No real quota was tried, since none could be mounted.

## Cost

A node learns of its quota only by running into it, once in each process. It then has its reserve but not the 512 MiB of margin, as if another program had filled the disk.
Each measurement takes the rest of the quota for a moment, so another write of the same user may fail. On a disk that shows less than about 1 GiB beyond the reserve, a quota is not looked for.

## Attack

No quota could be mounted, so the measuring of one has still run only on the simulated disk. The code also runs after every `ENOSPC`, and did no harm on the real full disks of [B100's attack](100-flushall-behind-backlog.md#attack).
Reading it found nothing.
