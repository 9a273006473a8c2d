# One analyser caps replay

**Problem.** Dependency-graph replay passes every record through one thread. Reproduced with `graph`: its analyser costs 490 ns a record
beside 2 workers and 1,300 ns beside 16, since the nodes that it links are then in other cores' caches. So on `uniform` it peaks at
1.7 million records/s on 4 workers and *falls* to 0.76 on 16.

**Options.** Million records/s without checkpoints, in single runs on an idle machine with 32 vCPUs.

| option | uniform, 1 / 16 workers | viral, 16 | 80% on one album, 16 | workers' CPU at 400,000/s |
| --- | --- | --- | --- | --- |
| `graph` | | 0.85 | | |
| any worker locks any shard | 0.50 / 3.39 | 4.00 | | 3.3 µs |
| the same, prefetching for 16 shards at a time (**chosen**) | 0.56 / 5.59 | 4.26 | 1.19 | 2.5 µs |
| each worker owns a range of shards, and is sent its part of each batch | – / 4.35 | 3.01 | 1.20 | 2.7 µs |

Owned shards are commit `6687406`, removed in `e73b437`. Ownership there was fixed; owners that take over each other's shards were not tried.
With two more small changes (below), on another machine, the chosen one gave 0.77 / 6.11 and 5.76.

**Wrong guesses.** The design expected ownership to win, because [storage.md](storage.md) had it four times ahead of "B-trees that any
worker may lock". With 4,096 hash shards workers seldom meet, and the data is too large for any core's cache whoever owns it. We also
expected prefetching to halve the cost of a write. It took off a tenth with one worker and a quarter on a paced backup.

**The profile**, 16 workers on `viral`: inserting into a shard 13%, loading hash tables' control bytes 9%, issuing prefetches 6%, `memmove`
6%, `realloc` 6%, taking free locks 5%. Waiting for locks is not among the first twenty. Most of the first was one instruction, which read
back a new header's slot before its cache line had come; removing it took off 8% in a side-by-side run.

**Missed.** Sixteen workers give 7.9 to 9.9 times one on `uniform`, not 11, because each record gets dearer (1.3 µs, then 2.4) as more cores
share the caches and memory. Next to try: a hash table with its tags in its slots, which would save one miss of three.

**Checkpoints.** A checkpoint chose its number of threads when it began. Flat out, two threads then worked on one while three more queued,
and replay stood still for 324 ms. It now adds threads as soon as the next is due. With the prefetching, that took the default run from
0.74 to 1.22 million/s, and its longest stall to 132 ms. Flat out with 8 GiB, 16 workers held 1.65 million/s for 12 s. A longer run on the
idle machine was lost to a time limit during its final digest. On a busy one, 60 s gave 1.34 million/s, but compaction debt rose
throughout and eviction fell behind, so that is not a rate that can be held.

**Later.** The table with its tags in its slots was built, as part of [a new memory layer](log-structured-headers.md). Uniform went to 1.23 / 9.4 million/s and viral to 7.8.
One worker gained more than sixteen did, so the ratio is still missed, at 7.6 and 8.8 in two runs.
