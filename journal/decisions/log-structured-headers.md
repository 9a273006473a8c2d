# Headers end to end, and a tree that can be prefetched

**Problem.** Replay cost 4 to 5.5 µs a record on a running backup, and every node's checkpoints about 2.7 more. The profile was all waiting for memory. By our count
a header's write touched seven cold places (control bytes, slot, old rows, the allocator's page, a new block, a list, the filter), and its checkpoint six more.
A member's write walked the standard B-tree, which cannot be prefetched.

| option | |
| --- | --- |
| more prefetching of the same structures | no: it was already there, and `realloc` and the tree were out of its reach |
| an allocation for each version, chained | not built: no `realloc`, but still a cold block for each write and a free for each old version |
| the index points into the log's own batches | not built: no copy, but a batch stays whole for its last live key, and every shard shares it |
| **each shard appends versions to chunks, under an index of one word a key** (as FASTER and RAMCloud do) | built: a write touches a slot, the end of a chunk and the version that it replaces. A checkpoint reads the newest chunks in order, and eviction takes the oldest whole |
| members in the same chunks, by hash | not built: it would spread a viral set over all shards, but triples a member's size and needs a second structure for scans |
| **members in our own B+ tree** | built: it is walked a step at a time, for 32 shards together, and a checkpoint skips its clean branches |

The old layer is commit `2886020` and the new one `239bd06`. They were run in turn on one idle 32-core machine, once each. The new one also parses requests once, and wakes the warmest replay worker.

| | old | new |
| --- | --- | --- |
| at 300,000 writes/s: replay, µs a record | 4.2 | 2.5 |
| a backup in all | 12.3 | 9.5 |
| the primary in all | 22.0 | 18.7 |
| peak resident memory, MiB | 3,331 | **4,290** |
| 400,000 for 30 s | carried 359,000; acks' p99 5.5 s | carried it; 143 ms |
| writes only, 12 threads | 618,000 | 788,000 |

**The price is memory.** Every version since the last checkpoint stays, one for each key and batch, and chunks are cleaned only when a third is dead. The same run on
the final code peaked at 3,257 MiB, after these:

- *Chunks that grew with their shard* stranded about 400 MB in the allocator at each change of size. A node's chunks now have one size.
- *The reserve* of [touched memory](../measurements/slowest-requests.md) was larger than meant.
- Turning off the allocator's large pages saved 2 to 9% of resident memory at `--memory 2GiB`, and was not kept, since it needs a compiler flag.

**A transaction's buffers** were the next surprise: 9% of the primary's time was one line of the allocator. Short-lived buffers shared size classes with pages, so they were handed cold
blocks. Each thread now reuses its own. With that and other work of the same hour, writes alone went from 788,000 to 936,000 a second, on another machine.

**A bug found in review.** Fills shared chunks with writes, so one write in a hundred kept 98% of the cached headers from being evicted until the next checkpoint. They now have their own.
