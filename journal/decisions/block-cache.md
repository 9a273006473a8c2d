# A block cache of our own, or the page cache

**Decision, in force: the kernel's page cache holds the blocks, and a cached block costs one system call.** A cache of our own saved 0.7 µs a block, which is about 3% of a write beyond memory.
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

## Wrong guesses

- *The system call is a quarter of a lookup, so avoiding it gains as much.* It now costs 0.7 µs, not 2.8. The pool is written 512 KiB at a time, so the kernel probably keeps it in large folios, and has fewer places to look. We did not confirm that.
