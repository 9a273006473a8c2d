# B98: one record of millions of entries outgrows a small backup (open)

## How it showed
Found while measuring the fix for [B75](bug-75-record-of-small-entries.md). A backup of 64 MiB that replayed an `MSET` of 5.5 million keys peaked at 391 MiB, where its bound is 270.
One of 256 MiB peaked at 379 of its 481, and with four such records in a row at 518. One of 512 MiB peaked at 667 of its 763 with four.

## Cause
A record becomes readable all at once, and only a checkpoint after it lets its objects be evicted. Until then each is a version in memory, of some four times its size in the log.
Before B75 was mended, only a primary with gigabytes could make such a record. Records in a row add up as in [B90](bug-90-backlog-of-huge-records.md).

## Fix
None. It would take a way to save a part of one record. The fix for B75 was kept, since the excess is bounded and brief, needs a node of a few hundred mebibytes at most, and gives no wrong answer.

## Test
`tests/bugs/dense_record_outgrows_small_backup.py`, which is expected to fail.
