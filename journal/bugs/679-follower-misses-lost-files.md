# B679: a follower exited with 0 though files of its archive had been deleted or truncated

A lead of a tester of the operator's tools, by reading.

## How it showed

The open segment was truncated, or a closed one or a run of the copy was deleted. The follower said that it covered every write, and `restore` failed.

## Cause

B533's fix looked only at the name of the open segment.

## Fix

The open segment's size is checked before each write and after each sync. Each commit looks for 16 of the other files in turn, and a stop looks for all.
Damage that keeps a file's size still shows only in `check-backup`. So does a truncation between that check and the write.

## Test

`follower_writes_to_deleted_log.py` with `truncated`, `run` and `closed`. All failed on the build before.

## Cost

Up to 32 more `stat` calls a second, and three for each write.
