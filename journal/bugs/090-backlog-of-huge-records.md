# B90: a backlog of huge records outgrew a small node's memory

Found by a review of the fix for B54.

## How it showed

A backup of 128 MiB that caught up on ten records of 60 MB peaked at 464 to 488 MiB, where its bound is 341 (`tests/bugs/memory/backlog_of_huge_records_outgrows_memory.py`).
A start on a log of the earlier build that ends in members of 30 MB did the same ([B54](054-huge-sorted-members.md)).

## Cause

Replay stalled only once four checkpoints were due, however large they were. Each record was also held twice as it was saved, and the next was read while the last was installed.
The allocator then kept what had been freed for up to 5 s.

## Fix

- Replay waits for a checkpoint that is due if it would hold more log than a quarter of `--memory` and one record (`Store::has_room_to_replay`). That checkpoint goes flat out, and waits for no slow reader.
  Small batches still pass after one huge record. Nothing waits on a full disk, so a wipe gets in ([B44](044-checkpoint-outgrows-disk.md)).
- A *huge* batch, as large as the node's usual checkpoint and at least 8 MiB, is replayed alone, and eviction goes first. One that has to wait is dropped, and read again.
  After one, a backup that is catching up reads no more of its log until there is room for another.
- The primary ends each huge batch in a checkpoint. Otherwise clients that write at once put several in one, which no backup can divide.
- The log writes a large group 5 MiB at a time, where it copied all of it. There is still one sync, so the crash argument is the same.
- A node of under 1 GiB purges as soon as it is near its bound.

A first attempt stalled as soon as one checkpoint was due and 48 MiB were unsaved. That also stopped a primary's writes after each huge record, and was not kept.
The first rule alone took the script to 334 MiB, but to between 450 and 580 with records that do not compress. With all of them its six kinds of record peak at 273 to 320 MiB.

## Test

The script, which failed before, and in `crowd` too. `a_huge_record_waits_for_the_checkpoint_of_the_last_and_a_small_one_does_not` (`replay/tests/replay/large.rs`),
`each_huge_record_has_a_checkpoint_to_itself` (`cluster/src/leadership.rs`) and `a_group_that_is_written_in_parts_comes_back_whole_or_not_at_all` (`log/tests/log/disk.rs`) test the parts.

## Cost

A backup of under about 256 MiB replays such records no faster than it checkpoints them, and refuses reads if that puts it 2 s behind. It may read one from its log twice.
On nodes of up to 1 GiB, other batches are not replayed beside a huge one. Larger nodes have no huge batches. No format has changed. Speed was not measured.

## What remains

Records of 60,000 small members take twice their size in the table, and leave the least margin. Before reading waited too, two runs in about twenty reached 383 and 392 MiB, on a machine with four threads to a core.
Fourteen runs since, under less load, peaked at 297 to 320, which is too few to be sure of the cause.
A log that an earlier build wrote may have several huge records between two checkpoints, as in [B117](117-start-with-less-memory.md).

## Attack

Two clients wrote blocks of 9 to 60 MB among small writes, to four nodes of 128 MiB to 1 GiB that were killed, left out and switched over. In two runs of a minute, with 197 such blocks and 21 faults, no write was lost,
the digests agreed, and writes never stopped for over 1.4 s.

Backups of 128 MiB peaked at 306, 346, 359, 373 and 374 MiB, where the bound is 341. They followed a live load with a full cache, so that is taken to be [B116](116-huge-value-beside-full-cache.md), which is open.
