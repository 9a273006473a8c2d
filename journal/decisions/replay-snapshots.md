# Snapshots pause replay

**Problem.** If a store holds one version of each object and workers run out of order, a consistent read has to stop the workers at a
common position. All three strategies write into the same versioned store, so that is only [emulated](#the-classic-pauses-emulated). First we
checked whether reads cost replay anything in other ways.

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

**Later.** With [the new memory layer](log-structured-headers.md) and [memory touched ahead](../measurements/slowest-requests.md), the longest stall is 1 to 1.6 ms in all four cases.
Flat out, the readers and the digest now cost more: 1.89 → 1.35 million/s in one run, and 1.64 → 1.42 in another.

## The classic pauses, emulated

`--classic-snapshots MS` drains the workers that often, and stops them while a full digest is read. Taking and keeping the snapshot cost nothing, which flatters it.
[docs/design/replay.md](../../docs/design/replay.md) has the figures. Draining is cheap if reads may be 10 ms old, but a digest stops replay for as long as it takes, and that grows with the store.

## What readers cost

**Our measure was at fault first.** The 71% and 87% compared two runs of two seconds, up to the end of their last checkpoint, and such runs differ by more than that with no readers at all.
`--in-turns` has the readers come and go every 10 ms within one run, and with `--stores 2` also read another store, as a control for what they take from the machine.

Four workers and eight readers on a shared machine, with no checkpoints; the rate kept in five or six runs each:

| | reading this store | reading another | |
| --- | --- | --- | --- |
| the old code | 91 to 101%, mostly 95 | 96 to 105 | |
| fetch slots and old versions for writing, and write links in place (**kept**) | 94 to 97 | 98 to 104 | replay itself is 8% quicker |
| a waiting worker goes ahead of new readers | 91 to 98 | 98 to 101 | `8e20b78`, removed in `31074fd` |
| fetch a busy key's pages as a reader | 90 to 96 | 96 to 98 | the same commits; reads gained a fifth |
| all that was kept, before and after also fetching the shard's first line for writing (**kept**) | 91 to 96, then 92 to 97 | | |

**The profile.** Samples from the turns with readers, less those from the turns without, for the same amount of unpacking and sorting: 4% more in all. Of that, 2.0 was appending to a shard's open chunk
(hence the last attempt), 0.9 taking locks whose line a reader had, and 0.7 waiting for readers of the hot album. Prefixes' counts and pinned versions did not show.
With checkpoints and a digest running as well, on a machine that was short of cores, 87 to 94% was kept in five runs and 70% in one.
We had guessed that it was mostly the waiting. What is left is cache lines that readers take from workers, which only readers that write to no lock could avoid.
