# B284: `FLUSHALL` on a full disk forgets numbers of `ONCE`

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

With 400 KB of saved replies and a nearly full disk, after `FLUSHALL` the repeat of number 90 of 101 gets `-TOOOLD`. Nothing runs twice.

## Cause

[B267](267-saved-replies-block-flushall.md)'s fix kept only the heads whenever the disk was nearly full and the tables had over 256 KiB, though such a disk usually has hundreds of megabytes, and a reserve for deletions.

## Fix

On a nearly full disk a wipe writes up to 5 MiB of the tables again, whole. With more, it leaves them in place and has the keys deleted in the background, as on any other disk.

**What remains.** It still keeps only the heads if the tables are larger *and* the log has under 1 MiB of room for deletions. That is so when another program has taken the reserve, or for a while when deletions have outrun the merges.
Nothing else could then give room back, so one of two promises has to go.

A wipe that spares the tables without logging them was considered, and not built. It needs a new kind of log entry, and changes to replay, checkpoints, digests and the audit.
And the engine drops whole partitions, so the checkpoint would still need room for a copy of the tables. Only a partition of their own would end that.

## Test

`full_disk_flush_forgets_once.py`, and `a_flush_on_a_full_disk_forgets_nothing_that_it_can_write_again_or_leave_in_place`.
B267's script required the `-TOOOLD`, and requires the saved reply instead. Its unit test has ten times the replies and no room, so that it still reaches the trimming.

## Cost

If saved replies are what has filled the disk, `FLUSHALL` does not free them: they go when they are forgotten. A wipe's record may take 8 MiB of the log's reserve, where it was 4.

## Later: narrowed

Background deletions now [get by without the reserve](374-many-once-clients-block-flushall.md#later-the-background-finds-room), if the names in one partition fit in the log's share. So with up to two million keys a flush forgets nothing, unless even small deletions are refused.
The unit test has that case. Beyond it the choice stands as above.

## Later: only when all else has failed

Since [B588](588-flush-with-long-replies-frees-nothing.md), replies are given up only once the background has been seen to get nowhere, whatever the number of keys, and only if they exceed the room that is left.
What remains has no fix. Replies lie in every partition, so no room comes back until those of one have been written again, and a disk may have less than that. Either they go, or the disk stays full. It is open as [B660](660-flush-with-no-room-forgets-once.md).
