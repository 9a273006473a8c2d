# Snapshots pause replay

**Problem.** If a store holds one version of each object and workers run out of order, a consistent read has to stop the workers at a
common position. We did not build that in order to reproduce it: all three strategies write into the same versioned store, so no option but
the chosen one has figures. What we checked is whether reads cost replay anything in other ways.

**Chosen.** A snapshot is a number, and holding it is all that keeps its versions ([memory-layer.md](memory-layer.md)). A reader locks a
shard for one object or page at a time, and a worker that finds a shard taken does the rest of its batch first.

| single runs, idle machine, checkpoints on | records/s | longest stall | reads/s |
| --- | --- | --- | --- |
| paced, 8 workers, alone | 400,000 | 16 ms | |
| the same with 8 readers flat out and a full digest | 400,000 | 10 ms | 3.1 million |
| flat out, 4 workers, alone | 943,000 | 33 ms | |
| the same with the readers and the digest | 868,000 | 34 ms | 1.9 million |

**Missed.** Flat out, replay keeps 92% of its rate, not 95, though that is within what two runs differ by, and the digest brings an extra
checkpoint. The workers' CPU for a record was the same (2.9 and 2.8 µs). The stalls of over 20 ms come without readers too; their cause was
not found.

**Found on the way.** A batch was finished when the last worker dropped its ticket, unless that worker was panicking. If two shared a batch
and the *first* panicked, the second published it half installed. Finishing is now explicit, and a test plants the panic.

**Testing the tests.** We removed six guards in turn. Three were caught at once. Removing the checkpoint's wait for older readers made the
stress test hang. Two went unnoticed: evicting unsaved pages, because checkpoints came faster than the evictor goes round, and the slow
fill, whose window is too narrow. The stress test now has lulls, the fill's race is staged in a test of its own, and both are caught.

**Later.** With [the new memory layer](log-structured-headers.md) and [memory touched ahead](slowest-requests.md), the longest stall is 1 to 1.6 ms in all four cases.
Flat out, the readers and the digest now cost more: 1.89 → 1.35 million/s in one run, and 1.64 → 1.42 in another.
