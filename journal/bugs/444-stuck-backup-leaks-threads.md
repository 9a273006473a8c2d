# B444: a backup whose disk hung gained a thread and more log every five seconds

Found by a tester of the core, on 0.3.0.

## How it showed

With values of 20 MiB, a backup whose syncs hung passed its memory bound of 270 MiB after 61 s. With values of 1 KB on a frozen ext4 it took 15 minutes.

## Cause

The stream broke after 5 s of silence, and the backup asked for another. Each new thread accepted a group of batches, and only then waited for the log's writer, where it could not be cancelled.

## Fix

A new stream waits until the writer is free before it reads anything. That wait ends when the stream is replaced.

## Test

`stuck_backup_leaks_threads_and_memory.py`.

## Cost

None on a stream that is under way.
