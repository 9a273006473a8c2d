# One analyser caps replay

**Partly in force.** Replay is still sharded, but now [installs a batch as it reads it](replay-as-it-is-read.md).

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

## A third attempt at sixteen over one

- **The batch itself was cold.** A quarter of a worker's time went on stepping from record to record in bytes that another core had received. Batches now come packed, and a worker
  unpacks its own, which costs about 0.25 µs a record and leaves it in that core's cache.
- **Lines were fetched twice,** first to be read and then to be written. Trails now say which they are for, and a shard's open chunk lies in the shard. With links written in place,
  which had been waiting for all earlier stores, sixteen workers gained 5 to 17% in runs in turn, and a paced backup 5% (2.43 to 2.31 µs, side by side on a busy machine).
- **The submitter** was woken for every batch when the window was full, which was most of its 57 ns a record. It now waits for a sixteenth of the window.

**The profile** is nearly the same for one worker and sixteen: following trails and installing 23 to 30%, taking locks 13%, unpacking 12%, growing indexes 3%. The kernel's share rises from
1% to 15% (on a busy machine, so some of it is yielding). Sixteen workers grow the store by about 3 GB a second, all of it new pages: a process that replayed the log repeatedly, into memory that it had
used before, reached 13 million records/s in the machine's quietest minute, at 1.2 to 1.3 µs a record against 1.1 for four workers.

**The control** (`--stores 16`: sixteen workers with a store each, sharing nothing) was much *slower* than one shared store, at 2.2 million/s against 8.2. It touches sixteen times as many
shards and eight times the memory, so it shows only that the machine's memory binds before anything that our workers share does.
On an idle machine it was the quicker, at 8.8 million/s against 7.6, where one worker did 1.0. So the machine allows 8.9 times at most, and sharing costs a seventh of that.

**Not found.** A checkpoint's copying out is a fifth of its time, or about 0.25 µs a record; LZ4 is two fifths. We left it. Memory for each object is unchanged: the one saving that we saw, shorter links
between versions, would be under a tenth.

**One queue.** `graph` and `serial` now use the queue of `sharded`. We could not measure what that costs `graph`: in one noisy pair of runs it was 11 to 21% slower, at the same CPU.

## How replay is tested

| test | shows |
| --- | --- |
| `replay/tests/replay/equivalence.rs` | each strategy equals a plain map at every published position, with delays, clears, wipes, huge records and checkpoints |
| `…/digests.rs` | both digests catch swapped, dropped and wrong writes in memory, and the full one catches them in the engine's files |
| `…/viral.rs` | with every batch about two keys, writes that are left in a claim are installed before their batch is shown |
| `…/backlog.rs` | in the worst order of batches, the work of catching up is linear for each kind of hot key, and the digest is the primary's; a backlog of wipes takes no more memory than two |
| `…/large.rs` | a record's members share their searches, and leave the same state as a plain map |
| `…/piled_up.rs` | while no checkpoint ends, replay goes on until memory is full, and no further |
| `…/held.rs` | with a worker held, the others go on within the bound and reads stay on a whole prefix; a batch that a panic cut short is never shown |
| `replay/tests/window.rs` and `claims.rs`, `store/tests/prefix.rs` | the shipped window, barriers, claims and prefix-pinning code, under shuttle's schedules. Atomics and `arc-swap` are not explored |
| `store/tests/store/stress.rs` | a constant sum on real threads, under transactions, installs, snapshots, fills, eviction and checkpoints |
| `store/src/mvcc/lock_free/tests.rs` | readers without locks get a model's answers while headers are installed, rolled back, moved and evicted |
