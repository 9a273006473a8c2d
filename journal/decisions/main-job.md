# The main job and its target

**Problem.** "Backups match the primary's pace" can be met by a slow primary, a stale read or a light workload. We needed one number that cannot.

**First proposal.** The write rate at which p99 acknowledgement is 20 ms and p99 lag 100 ms; 10x headroom over 400,000/s; 32 backups.

**What an independent review, made without seeing the design, found wrong.**
- It fixed no read load, transaction shape, duration or data size. LinkBench, measured below a cache, has 2.2 reads a write, half of them list ranges, and Zipf
  exponents of 0.74 for writes and 0.8 for reads. TAO's 99.8% reads belong to a cache in front of a store like this one.
- A p99 lets 6 s of a 10-minute run be arbitrarily bad, and stalls are what Lumen fears. So maxima and refusals are reported too.
- 10x sustained was a wrong guess: at 300 B a record it is 1.2 GB/s of log. If half the writes add an object, even 400,000/s doubles 2 billion objects in
  3 hours. That rate is a peak, and the data must be free to outgrow memory.
- 32 backups was a wrong guess too (MemoryDB allows 5 a shard). What matters is that a slow or rebuilding backup slows nobody.

**Chosen.** [The fresh write rate](../../docs/benchmarking.md#the-fresh-write-rate). It needs several machines by its nature: a write must outlive the one that took it.
Sharding across primaries is left out, because one log position for the whole store is the promise.
