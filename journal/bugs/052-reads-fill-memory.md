# B52: reads took a node far past its memory

Found by the review of a240445.

## How it showed

Draining queues that lay on disk, or only reading a large collection that had had one write, took a node of 128 MiB past 1 GiB in seconds.
The scripts are `draining_cold_queue_fills_memory.py` (also with `read`) and `reads_pin_memory_without_bound.py`, in `tests/bugs/`.

## Cause

- One write kept a whole page until the next checkpoint, and with it every page that was later split from it. A pop logs so little that the checkpoint was up to a minute away.
- Answers for parked requests, and answers that something is absent, were cached however full the table was.
- Found while mending those: saved objects that were read in every lap of the evictor were never evicted, however far over its room the table was.

## Fix

- What was only read never waits for a checkpoint. The evictor judges a page by its rows, and a page with unsaved versions gives up all the others (`Page::forget_saved`).
  `newest` is not worked out again. It used to keep a cleared collection's pages, so the evictor now passes over a generation whose clear is not checkpointed.
- Every fill asks for room, in `Reader::fill`, and counts its key and fields. Answers that a request waits for may go somewhat further than others, but neither as far as would hold writers back.
  A request whose answers find no room takes a thread, and reads without caching.
- While the store is [short of memory](053-reads-stop-writes.md), being read saves nothing from eviction.

The scripts' nodes now peak at 188, 190 and 142 MiB.

## Test

`crates/store/tests/store/bound.rs`. Each part of the fix was taken out in turn, and a test failed. A randomized comparison of the store with an exact model, with tiny pages and widened races, found no mismatch.

## Cost

While the table is past its bound, a request that needs the disk takes a thread, and an `EXEC` whose watched key could not be cached may fail though the key has not changed.
The evictor reads the rows of written pages, which it used to skip. With and without that, in two pairs of overloaded `viral` runs on a busy machine, the rates were within 1%. Nothing else was measured. No format or protocol changed.

## Attack

An independent review found no hole. [The comparison with a model](027-hot-member-replay.md#attack) thinned pages under slow readers, clears and roll-backs, and refused one fill in five.
Nodes of 128 MiB took 600,000 tiny writes to 300,000 hashes, and read a quarter of those whole. They peaked at 225 MiB, where the bound is 341, and `verify` passed.
