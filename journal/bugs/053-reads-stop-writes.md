# B53: clients that only read made the primary refuse every write

Found by the testers of `a240445`.

## How it showed

With the table over its bound as in [B52](052-reads-fill-memory.md), lookups of absent keys stopped all writes for as long as they went on. The script is `tests/bugs/memory/reads_stop_all_writes.py`.

## Cause

Writers wait while eviction seems to be freeing memory. Those lookups were cached without asking for room, so each lap had something to evict, although only a checkpoint could free the excess.
A congested primary marked no checkpoint by age, and with no writes it earned none by size.

## Fix

- Readers can take the table at most halfway to where writers stop, and writers are first slowed at two thirds. Beyond halfway nothing is cached, so readers cannot keep the evictor busy either.
- If a whole lap frees little and the table is still beyond that, the store is *short of memory*. Its checkpoints then go flat out, and the primary marks one early if none is due or on its way,
  at most twice a second. A backup cannot mark its own, since the digests would differ.

In the script the longest time with no write is now under 0.1 s.

## Test

`a_store_that_is_short_of_memory_gets_one_checkpoint_early` in `crates/cluster/src/primary/leadership.rs`, and `what_is_absent_takes_no_room_that_is_not_there` in `crates/store/tests/store/bound.rs`. Each failed without its part of the fix.

## Cost

A primary that is short of memory takes smaller checkpoints, and so every node writes more. Not measured. No format or protocol changed.

## What remains

A backup with much less `--memory` than its primary held what the primary put between two checkpoints, whether that fitted or not: 541 MiB on a node of 64 (`tests/bugs/memory/small_backup_outgrows_memory.py`).
Members now tell each other their memory, in version 8 of the peer protocol, and all size their checkpoints to at most an eighth of the least. That backup peaks at 121 MiB.
Members that are within a factor of two of each other are not affected. Beyond that, the large ones take smaller checkpoints, and write more; not measured.
Log that was written before the small member was heard is [B117](117-start-with-less-memory.md).

## Attack

In [B52's run](052-reads-fill-memory.md#attack) of tiny writes and whole reads, no write was refused, and no batch of them took over 0.2 s. Nothing else was tried.

## Attack on the last mend

Two nodes of 2 GiB ran with one of 16 MiB, under large writes, through a failover, the small one's turn as primary, its absence, its return and its removal. The pace of writes stayed the same, none was lost,
and the small node peaked at 186 MiB as it caught up, for a bound of 218. Nothing was found.
