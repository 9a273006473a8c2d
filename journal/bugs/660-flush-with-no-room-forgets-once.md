# B660: `FLUSHALL` with no room for saved replies or for deletions forgets numbers of `ONCE`

It is open, and is what the fix of [B284](284-full-disk-flush-forgets-once.md) left, as its fixer noted.

## How it showed

`ONCE` had saved 12 MB of replies. Another program left 10 MiB of each disk's reserve, and took 4 MiB more after a `FLUSHALL`. The room came back in 9 s, and none of 199 long replies was kept. A short one was, and its write did not run twice.

## Cause

Replies lie in every partition, so no room comes back until those of one have been written again. When they do not fit and deletions get nowhere, [the flush gives them up](588-flush-with-long-replies-frees-nothing.md). Otherwise the disk would stay full.

## Fix

None is safe. Three attempts were built. Each waits 30 s for the store to shrink, where the flush now gives up after 5 s of refusals.

| attempt | scene | outcome |
| --- | --- | --- |
| only wait | this bug's: 100,000 keys, and 6 MiB left | No key was deleted, and the replies were lost after 34 s (one run). |
| refused deletions borrow the wipe's room, down to 3 MiB | the same | They used it up before the backup had merged anything. The replies were lost after 39 s (one run). |
| the same, with 20 ms after each record | the same | All 199 replies were kept in 27 runs of 27, and the room was back in 7 to 12 s. `verify` failed after one of them, and its output was not kept. |
| | 5 MiB left | All were kept in 3 runs of 3. |
| | 3 MiB left | All were lost in 2 runs of 3, after 33 s. |
| | a million short keys, and 6 MiB left | All were lost in 2 runs, after 34 s. In the third **the disk was still full after 40 s**. Without the attempt the room is back in 8 s (4 runs). |

So the third passes this bug's script, but only moves the line, and was dropped. Its pause suits one machine, and where it fails it prolongs the outage, and has spent room that the clients' heads need.
A partition's deletions must fit in the log and in a checkpoint before its merge frees anything, and they grow with the number of keys.

A whole fix needs a wipe that leaves the replies where they are: a partition for them alone, and a new kind of log entry. That changes two formats, and was not built.

## Test

`tests/bugs/disk_space/flush_with_little_room.py long squeezed remembered`, which is expected to fail. It passes without `squeezed`. B588's case `long squeezed` is the same scene, and allows this loss.
