# B36: writes stop when all disks become slow at once

Found by the review of a240445.

## How it showed

`tests/bugs/failover/disks_slow_down_and_writes_stop.py`: gaps of 5 to 13 s, and a needless failover.

## Cause

The log syncs every 4 MiB, but the state machine heard of that only when the whole queue was written: on a backup, 8 MiB. Until then nothing was confirmed, and the disk seemed stuck.

## Fix

Every node syncs and confirms about 2 MiB at a time (`cluster/src/writing.rs`). The bound is in bytes and not in time, since the time of past syncs says nothing of a disk that has just slowed down.
The script's longest gap was then 1.8 s, with no failover and no refused read.

## Test

`the_head_of_a_long_queue_is_acknowledged_before_the_rest_is_written` in `crates/cluster/tests/cluster/bad_disks.rs` stops the primary's disk halfway through a queue.
A first test, of the size of each sync, passed without the fix and was replaced. That file also has the test of the probe of a successor's disk, which had none.

## Cost

Not measured. A disk now saves at most about 2 MiB of log in the time of one sync: 200 MiB a second if that is 10 ms, and half of what it could.

## Attack

By reading only. A group ends at a batch, so one record of many mebibytes is still synced whole, and can make a slow disk seem stuck.
The backups sync it at about the same time, which keeps the role in place. Nothing was changed.

## Later

On crowded cores the script still failed about one run in five, since checkpoints got too little of the slowed disk. [They now have their share](../decisions/sharing-a-slow-disk.md), which makes that rarer.
