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

**Chosen.** [The fresh write rate](../../docs/develop/benchmarking.md#the-fresh-write-rate). It needs several machines by its nature: a write must outlive the one that took it.
Sharding across primaries is left out, because one log position for the whole store is the promise.

## The runs of `dd03e4a3`

[The figures of 0.3](../measurements/figures-of-0.3.md) have the method. **Ten times Redis is met for 20 s. 400,000 for ten minutes is missed.** A short run in memory does not predict the long one.

| ceiling: writes a second (the primary's µs) | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| `c0f0f06`, no PGO; seeds 8101, 8103, 8105 | 424,004 (19.74) | 472,926 (18.72) | 487,260 (18.29) |
| `dd03e4a3`, PGO; seeds 8102, 8104, 8106 | 563,415 (13.98) | 621,732 (13.45) | 651,175 (12.89) |
| Redis 8.8.0; the same seeds | 54,114 (15.79) | 55,525 (15.12) | 57,286 (14.74) |

Rounds 1 and 2 then offered 400,000 a second, for 600 and 597 s. There was no time for a third long run, or for one at a lower rate or of `c0f0f06`. Each cell has both runs:

| minute | thousand writes a second | slow writes | missed requests | the median second's ack p99, ms | worst lag, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 399; 400 | 46,445; 2,507 | 0; 0 | 13.5; 11.6 | 65; 23 |
| 2 | 350; 360 | 8.0; 5.9 M | 4.1; 3.2 M | 46.3; 14.8 | 709; 928 |
| 3 | 277; 269 | 19.0; 19.0 M | 13.5; 15.1 M | missed | 64; 90 |
| 4 | 259; 260 | 19.7; 19.3 M | 15.6; 16.0 M | missed | 121; 91 |
| 5 | 250; 259 | 19.7; 19.5 M | 18.0; 16.3 M | missed | 126; 118 |
| 6 | 249; 253 | 20.2; 19.8 M | 17.8; 17.6 M | missed | 194; 96 |
| 7 | 226; 244 | 20.2; 19.9 M | 20.6; 18.2 M | missed | 114; 79 |
| 8 | 219; 228 | 20.2; 20.3 M | 21.3; 21.4 M | missed | 180; 102 |
| 9 | 222; 231 | 20.3; 20.3 M | 21.3; 21.3 M | missed | 120; 312 |
| 10 | 214; 225 | 20.8; 19.3 M | 23.0; 20.2 M | missed | 171; 124 |

- 160.9 and 164.1 million writes were acknowledged. All misses were `backlog` (89 and 86 million) or `unanswered` (66 and 63 million).
- The slowest answered write took 10.0 s, and the slowest reads 16.0 and 17.9 s. The longest gaps between acks were 746 and 753 ms.
- The generator reported that it fell behind: it was 7.8 and 5.9 ms late at p99, and took 13.7 and 12.9 µs a write in the ninth minute.
- The machine wrote 189,318 and 197,898 MiB, by `pgpgout`. The nodes held 48 and 49 GiB, and at least 25 GiB stayed free. The aim of 85 bytes held a write is met; that of 240 written is not.

`b7ed51c` was not fresh at 400,000 either, on another machine, where it acknowledged 184.5 million writes. That is more, but it is not a pair: whether the sustained rate has risen or fallen since is unknown.
