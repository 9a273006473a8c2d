# B660: `FLUSHALL` with no room for saved replies or for deletions forgets numbers of `ONCE`

It is open, and is what the fix of [B284](284-full-disk-flush-forgets-once.md) left, as its fixer noted.

## How it showed

`ONCE` had saved 12 MB of replies. Another program left 10 MiB of each disk's reserve, and took 4 MiB more after a `FLUSHALL`. The room came back in 9 s, and none of 199 long replies was kept. A short one was, and its write did not run twice.

## Cause

Replies lie in every partition, so no room comes back until those of one have been written again. When they do not fit and deletions get nowhere, [the flush gives them up](588-flush-with-long-replies-frees-nothing.md). Otherwise the disk would stay full.

## Fix

None yet. It needs a partition for the replies alone, as B284's entry says.

## Test

`tests/bugs/disk_space/flush_with_little_room.py long squeezed remembered`, which is expected to fail. It passes without `squeezed`. B588's case `long squeezed` is the same scene, and allows this loss.
