# B276: a primary that waits for a CPU takes its disk for slow

Found by a tester of zones and membership, in the review of 0.3.0.

## How it showed

Three nodes shared one tmpfs, and the primary shared its CPU with 16 busy processes. After 4 s it handed over, saying that its disk was far slower than a backup's.

## Cause

A sync was timed by the clock, so the time for which its thread waited for a CPU counted as the disk's.

## Fix

That wait is read from `/proc/thread-self/schedstat`, and taken off any sync of over 3 ms. An unfinished sync counts only while its thread is not runnable.
The times of a store's writes, and the limits for a disk that hangs, still go by the clock.

## Test

`busy_cpu_taken_for_slow_disk.py`.

## Cost

One small read of `/proc` for each sync of the log. Not measured. A primary that is merely short of CPU keeps its role for as long as it holds its lease.
