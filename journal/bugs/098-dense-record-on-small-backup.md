# B98: one record of millions of entries outgrows a small backup

## How it showed
Found while measuring the fix for [B75](075-record-of-small-entries.md). A backup of 64 MiB that replayed an `MSET` of 5.5 million keys peaked at 391 MiB, where its bound is 270.
One of 256 MiB peaked at 379 of its 481, and with four such records in a row at 518. One of 512 MiB peaked at 667 of its 763 with four.

## Cause
A record becomes readable all at once, and only a checkpoint after it lets its objects be evicted. Until then each is a version in memory, of some four times its size in the log.
Before B75 was mended, only a primary with gigabytes could make such a record. Records in a row added up as in [B90](090-backlog-of-huge-records.md).

## Fix
Records in a row no longer add up: a huge batch waits for a checkpoint that is due if the table has no room for it, and not only if the log is too long (`Store::has_room_to_replay`).
Four of them now take a node of 256 MiB to 439 MiB. Such a backup replays them no faster than it checkpoints them.

One record still takes a node of 64 MiB to 393. These were worked through, and none was built:
- Smaller versions. Their fixed links and the index alone come to over 200 MiB for 5.5 million keys, so no trimming reaches 270 with the record beside them.
- A checkpoint of the node's own, as in [B117](117-start-with-less-memory.md). That falls only between batches. Within one, the engine would hold half a write, for readers, copies and a start to find.
- Writing the record straight to the engine. That would do, but every cached header and page of its keys must be dropped in step with the engine's commit, and a mistake there is a wrong answer.
- Refusing such a record, which is B75 again.

Later a prototype gave a new key's version no links at all, which is 25 bytes less. That took the script's backup from 392 MiB to 244, but one of 7.3 million shorter keys only from 467 to 276, still past the bound.
It also could not be overwritten: it would first have to move to gain links, and no version after the checkpoint may move. That was the best case, with a byte for the position and nothing for collections' members, so it was dropped.

The fix for B75 was kept, since the excess is bounded and brief, needs a node of under 200 MiB, and gives no wrong answer.

## Test
`tests/bugs/memory/dense_record_outgrows_small_backup.py`, which [a second fix](#a-second-fix-past-the-table) mends. `a_huge_record_waits_while_the_last_takes_far_more_memory_than_log` (`replay/tests/replay/large.rs`) has the part that is mended.

## Attack

Three nodes of 64 MiB took five records of 0.4 to 1.5 million keys, and then values of up to 60 MiB. Replay did not hang, the backups peaked at 238 MiB, and `verify` agreed.

## A second fix: past the table

Writing the record straight to the engine was built after all (`store/src/checkpoint/direct.rs`). It applies to a batch whose versions would take over 112 MiB and half of the node's cache.

- The batch's writes are sorted where they lie. Each reading of it picks out the next 256,000 or more, since a list of them all would be as large as the versions.
- They are laid over the table's unsaved changes in one checkpoint, so its digest is the one that the other nodes have. A checkpoint of the node's own before the batch would have been simpler, and would have left those writes uncompared.
- The objection was that cached copies of its keys must go in step with the commit. So the whole cache goes, while reads are interrupted as they are by any checkpoint that overtakes them. No rule has to know which keys the batch wrote.
- If that checkpoint finds the disk full, the batch goes through the table as before, so that a `FLUSHALL` behind it gets in. The bound gives way there.

Tests: the script, which fails on the build before, and `a_batch_too_dense_for_the_table_stays_out_of_it_and_leaves_the_same_state_and_digests`, which compares a small node with a large one, with clears, wipes and cached keys.

Cost: such a node starts with a cold cache afterwards, and no longer knows that a new key is absent without asking its engine. It reads the batch up to about twenty times, and refuses reads once that has put it 2 s behind. The time was not measured. No format has changed.

Just below the threshold, a backup of 64 MiB peaked at 249 MiB with 2.45 million keys, and at 248 with one hash of 5.5 million fields, in one run each.
