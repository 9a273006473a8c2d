# How objects lie in memory

**Partly in force.** Headers [lie end to end](log-structured-headers.md) now, and the engine is [our own](lsm-engine.md).

**Problem.** [storage.md](storage.md) chose versions and cache in memory over RocksDB, and left open the cache itself, deletes, and how
collections lie in memory. Its figures showed the trap: B-trees sharded by object make a range read five times slower, and sharded by
album they let a viral album halve the replay rate. These choices were made by reasoning, before there was anything to measure;
[write-path.md](write-path.md) has what measuring then showed.

| question | options | chosen, and why |
| --- | --- | --- |
| the unit of sharding | by object; by key | **By key**, over 4,096 shards. A page of comments is one lookup. The viral album's shard is relieved in replay instead, by gathering a batch's writes to it under one taking of the lock. |
| a version's form | a node for each, chained; rows packed into one allocation | **Packed rows.** A member is about 14 bytes. In a B-tree of chained versions it would take about 100, and the smallest collection 700; packed, it takes about 25. |
| reading what is partly cached | merge an engine iterator with memory on each read; fill memory and ask again | **Fill.** Pages say whether they are complete, so there is one read path, and a hot page of a huge cold collection is read from the engine once. |
| deleting a collection | generations in every member's name, and a sweeper (the design); one *clear* in the log, a range tombstone on disk | **Clear.** It needs no allocator of generations that survives failover, no sweeper, and no filter in the digest, and members are 8 bytes shorter. Range tombstones slow RocksDB's reads, so small collections are deleted object by object. |
| knowing that a key is new | ask RocksDB (5 µs, on a thread that may block); a Bloom filter of what was evicted | **The filter**, for a sixteenth of `--memory`. After a start it is rebuilt in the background, and the engine is asked until then. |
| which versions to keep | all since the oldest reader; only those that some reader's position sees | **Only those.** A checkpoint reads for seconds, and a viral counter gains a version a batch. Each published prefix lists the older ones still held, which `Arc` counts for us. |
| the order on disk | by key; by the key's hash | **By hash.** It is shard order, so a checkpoint sorts one shard at a time, and a `SCAN` cursor is a number that is valid on every node. The price is that new keys with rising ids no longer lie together, which compaction would have liked. |
| digest points | their own marks; the checkpoints | **The checkpoints**, marked in the log. The checkpoint already copies out exactly what changed, so the always-on digest costs one hash an object. The price is that all nodes checkpoint at once, and should be given the same `--memory`. |

**What the digests do not cover.** The rolling digest covers what memory held when it was checkpointed, and `verify` covers the disk. A
bit that flips in a cached object after its checkpoint is seen by neither, until the object is written again.

**Known costs.** A deleted member stays as a tombstone until the checkpoint after next, so popping from one end of a large sorted set
walks over recent pops. The hash is fixed, since cursors and files depend on it, so a client that can choose keys can make them collide.

**Since changed.** Headers are no longer packed rows, and keep every version since the last checkpoint: see [log-structured-headers.md](log-structured-headers.md).
