# A block cache of our own, or the page cache

**No longer in force.** [The run cache](run-cache.md) has replaced it, and leaves to the page cache only runs that do not fit.

It was: **the kernel's page cache holds the blocks, and a cached block costs one system call.** A cache of our own saved 0.7 µs a block, which is about 3% of a write beyond memory.
It is `a38d476`, and was removed in the next commit.

**Problem.** A lookup used to cost 10 µs, of which the system call was 2.8. Mapping the files had raised a prototype's rate by 9 to 28%, but cannot ship: a page that is not cached blocks a client's thread with its locks,
a bad sector is a signal, and mapped pages count as resident memory.

## Options

One thread looks up random keys among 22 million, in 1.1 GB of runs. CPU time in µs, three runs each in turn, on a busy machine:

| | a key that exists | the same, prefetched in groups of eight | a key that does not |
| --- | --- | --- | --- |
| **the page cache** | 2.43, 2.52, 2.41 | **2.06, 2.16, 2.06** | 0.18 |
| our own cache, holding all of the store | 1.83, 1.74, 1.72 | 1.44, 1.40, 1.42 | 0.17 |

Our cache held whole runs, smallest first, so it had no table or lock, and a finer one could not be quicker. Four nodes read about 2.4 blocks for a write that costs them 60 µs or more. That gives the 3%; no cluster was timed with it.

With ten times `--memory` in data, it would hold a twentieth of the store, and take that room from the MVCC table. Over direct reads it would also give up the rest of the machine's memory, and start cold after a restart.

## From the disk

The same store with the page cache emptied, and 128 lookups under way:

| | reads a second | µs of CPU each |
| --- | --- | --- |
| **a whole lookup: `RWF_NOWAIT` on the client's thread, which starts the read, and then a thread that waits** | 101,000; 108,000 | 14.0; 14.7, of which the client's thread has 6 |
| a whole lookup, started by the waiting thread | 94,000; 102,000 | 18.1; 17.8, of which it has 2 |
| a bare read of 4 KiB by io_uring, through the page cache (`fio`, one run) | 107,000 | 6.2 |
| the same, direct | 141,000 | 3.5 |

So io_uring could save about 5 µs of the 14, since the lookup itself and its hand-over remain. This disk gives no more reads with it, and at its limit that is half a core. It is not built, and would be worth building for a disk of a million reads a second.

## Again, on real nodes

Once [lookups were made in groups](group-lookups.md), the system call was two fifths of one. So a second cache was built: `59b393b8`, removed in the next commit.
It holds the pool's pages, direct-mapped, and a group prefetches its blocks. 32 threads fill it by direct reads, since io_uring cannot be required. That entry has the method. Each figure is one run.

| four nodes of 1 GiB, flat out | writes a second | clients' µs a write: primary, backup | reads of the disk a second |
| --- | --- | --- | --- |
| all cached: the page cache, before and after the next row | 173,000; 237,000 | 32.0, 13.1; 26.7, 11.1 | none |
| all cached: our own, with 5,000 MiB beside `--memory` | 185,000 | 28.6, 11.2 | none |
| a third cached: **the page cache** | **38,300** | 58, 23 | 129,000 |
| a third cached: our own, with 850 MiB | 14,800 | 68, 43 | 62,000 |

Cached, it saved 11 to 15% of the clients' threads against the run just before it, and the host then drifted by more than that. Its rate cannot be told from the page cache's.
From the disk its threads spent about 150 µs a write on each node, against 30. The prototype is crude: it wakes a thread for each read, and again for each repeat of a lookup. So that row shows only that winning is not easy.
There is little to win, since the page cache gets 92% of the 140,000 reads that io_uring got from such a disk.

What decides it is the memory. Within `--memory`, in the main job's ninth minute, 3 GB would hold 30% of the store. That would save about a fifth of the cost of lookups, and the smaller table would add about a quarter more of them (both by arithmetic).

## Wrong guesses

- *The system call is a quarter of a lookup, so avoiding it gains as much.* It now costs 0.7 µs, not 2.8. The pool is written 512 KiB at a time, so the kernel probably keeps it in large folios, and has fewer places to look. We did not confirm that.
- *It costs 0.7 µs.* That was in a loop. Between other work, on a busy machine, it costs [about 2](group-lookups.md#the-roofline).
