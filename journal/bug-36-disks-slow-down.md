# B36: writes stop when all disks become slow at once

## How it showed

`tests/bugs/disks_slow_down_and_writes_stop.py`: gaps of 5 to 13 s, and a needless failover.

## Cause

The primary gave its whole queue to one sync, and a backup 8 MiB.

## Fix

One sync takes about 2 MiB at most, on every node (`cluster/src/writing.rs`). The bound is in bytes and not in time, since the time of past syncs says nothing of a disk that has just slowed down.
The script's longest gap was then 1.8 s, with no failover and no refused read.

## Test

`a_long_queue_is_not_left_to_one_sync` in `crates/cluster/tests/cluster/bad_disks.rs` counts the bytes of each sync. That file also has the test of the probe of a successor's disk, which had none.

## Cost

Not measured. A disk now saves at most about 2 MiB of log in the time of one sync: 200 MiB a second if that is 10 ms.
