# No append buffers: backups replay into the table

**Decision, in force: a backup installs every write in the MVCC table.** Keeping cold writes out of it saves at most 0.3 µs a write. The gains came from [better eviction](hit-density.md) and from [memory that was being wasted](resident-memory.md#padding-for-alignment).

## The problem

The aim was 4.5 µs a write on each node, outside its client threads. A backup of `1dd85c91` spent this in the main job, by profiles of 8 s on a full machine. The rates were 400,000, about 300,000 and about 225,000; lower estimates of the last two make those columns up to a sixth higher.

| µs a write | first minute | third | ninth |
| --- | --- | --- | --- |
| replay | 2.5 | 2.8 | 3.0 |
| of that: page walks for its prefetches | 0.38 | 0.60 | 0.66 |
| checkpoints, with the scrub | 2.9 | 3.3 | 4.3 |
| of that: the engine's codecs | 1.5 | 1.5 | 1.9 |
| of that: digests | 0.26 | 0.23 | 0.28 |
| merges | under 0.1 | 0.9 | 2.3 |
| eviction | 0.4 | 0.5 | 0.8 |
| client threads, for comparison | 3.2 | 7.4 | 11.3 |

An earlier prototype had replayed everything into append buffers, and saved 3.6 µs. It served no reads, and 2.3 µs were expected of a real one.

## The race

`4b09c469` is a bound on a real one. It is told which keys backups never read: the users', about 0.9 of a write's 4.1 to 4.6 objects. It appends those with no index and no links. The checkpoint sorts out their last versions, and eviction skips them.
It cannot serve a read of them, and does not note them in the filter. A real one would also pay for both, and for learning which keys they are.

Two pairs of 2 GiB nodes ran at once, with reads, as in [hit-density.md](hit-density.md). No answer was wrong, and `verify` passed.

| the backup's µs a write | replay | eviction | checkpoints | client threads |
| --- | --- | --- | --- | --- |
| the table | 3.51 | 1.09 | 4.27 | 10.18 |
| append buffers | 3.38 | 0.92 | 4.25 | 10.35 |

That is one run each, and the second also had the slab allocator, which by itself changed nothing. The estimate was wrong in two ways:

- *Most writes are cold.* They are, but most cold keys are still read now and then. A miss cost about 5 µs, and installing a header about 0.3. So a key belongs in the table if one in sixteen such keys will be read.
- *The table is far dearer than a buffer.* Headers [are appended already](log-structured-headers.md). What a buffer saves is one slot of the index, written and removed.

## Smaller steps

| change | its gain | |
| --- | --- | --- |
| the scrub scans once, skips members that are not cached, and reads the clock every 16 KiB (`8d7ae25c`) | not measured alone | kept |
| a checkpoint sorts plain numbers, prefetches its copies, and finds most hashes stored (`f426e07e`) | its sort fell from about 0.15 µs to 0.05, by profiles of different runs | kept |
| a header is replaced without reading its chunk's record, and each write's shard is worked out once (`d894a4c2`) | the store's part of replay fell by 1% and 5% against Zstandard's time in the same profiles, and replay as a whole not at all | removed |
| a digest's four parts are joined before they are hashed | none: 95 ns an object either way, and 70 with no copying at all | not committed |
| batches of 300 records, not 1,600, which would fit the core's cache | 1.27 µs against 1.33, within the noise | not built |

A quicker hash could save up to 0.2 µs of the digests, but stores and backups hold digests that later releases must match.
With one scan, the scrub leaves out what has been written or cached since its checkpoint. The next pass has it, if it is still there.

**Replay takes 1.3 µs a record in a small store on a free core, and 2.5 to 3.5 in the main job.** Its profile is flat but for page walks and Zstandard. We found no design that halves it and still serves reads.

## Do checkpoints and eviction hold locks for long?

A throwaway build timed each of their turns at a shard's lock, on nodes of 320 MiB whose 8 cores were nearly full. Of 5.8 million turns in 110 s, 99.7% took under 64 µs. Nine a second took over 1 ms, and none over 33 ms.
A turn's work is bounded, so the long ones were probably preempted. They do not explain acknowledgements of 80 to 120 ms. Larger nodes have longer turns, of up to 32 KiB, and were not timed.

## Sustained replay

`abreast bench replay --records 8000000 --users 1666000 --albums 166000 --batch 1000 --replay-threads 4`, on 8 cores with its files in memory, gave 1.28 million records a second on `28b61ec7` and 1.53 on `f426e07e`, in one run each.
The store's CPU fell from 3.7 µs a record to 2.8. Much of that is the engine's new codec.
