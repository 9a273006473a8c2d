# What a miss costs, and which engine stays

**Decision: our own engine stays, and its lookups are made cheap by a symbol codec, prefetching, and not caching what is missed once.** It still has to mend its use of space, and then to win the race once more.

**Problem.** Beyond memory, 6598b57 kept 13% of its rate, on RocksDB and on our engine alike. The single evictor was the suspect.

**Measured** in January 2027 with a throwaway prototype (against 6598b57), on the project's `viral` workload: four nodes and the load on 32 cores, no LTO,
restarted from a saved store of 36 million writes, **every file in the page cache,** windows of 10 s. Identical runs differ by up to 15%. No load run had a wrong answer; the server's, the cluster's and the fault tests were not run.

## Where the time goes

The 13% came largely from the node's size. At 512 MiB the evictor is 81% busy and checkpoints are 10 MB: 97,000 a second. At 1 GiB it is 149,000, with no backpressure, and with the huge pages that larger nodes have, 170,000.
In memory, on the same data, it is 484,000. The machine is never more than 82% busy, so the rate is about 26 cores over the µs of a write: 172 at 149,000, and 53 in memory.
Of the difference, lookups are about 55, checkpoints and compaction 35, caching 11 and eviction 9.

| the primary's lookups | for each write | blocks each | µs each |
| --- | --- | --- | --- |
| a header, for a write | 1.16 | 1 | 9.8 |
| an absent key or member | 1.45 | 0 | 1.9 |
| a header or a text, for a read | 0.66 | 1 | 10.5 |
| a member | 0.07 | 1 | 13 |
| a page of a collection | 0.03 | 4 | 48 |

A block costs 2.8 µs of system call, 3.4 of Zstandard, and 3.6 of cache misses in filters and index, and parsing. That did not change with a node of 3 GiB and 80 million writes.

## Options, each added to the last; thousands of writes a second

| | switch | four nodes | two nodes, 16 client threads | the same, 3 GiB |
| --- | --- | --- | --- | --- |
| as it is | `X_HUGE=1` | 170, 170 | 295 (evictor 92% busy); 329 with four | 334 |
| a miss is answered without entering the table; a reader's header enters on its second miss | `X_BYPASS=15 X_VISITS=8` | 182 | | |
| a pipeline's group prefetches filters and fences | `X_WARM=2 X_RANKS=1` | 202 | | |
| 12-bit codes for a trained table of symbols, after FSST, in place of Zstandard | `X_CODEC=1` | 234, 236, 271 | 405 | 420 |
| mapped files | `X_MMAP=1` | 261, 265, 268, 296 | 519 | 456 |

The improved two-node runs had two to four evictors (`X_EVICTORS`). At a fixed 130,000 on four nodes, acks' p99 fell from 63 ms to 4.2; at 200,000 it was 26.

- **The symbols were tried only on the generator's text, whose 20,000 words suit them.** There the store was no larger than with Zstandard.
- **Mapping cannot ship as it is:** a page that is not cached blocks a client's thread, with its locks, and a bad sector is a signal.
- **The first bypass gave wrong answers** after a wipe that was not yet checkpointed. The store's model test found that; the load did not.
- Not built, since each could save 7% at most: fewer runs for a scan, dropping whole chunks, backups that forget what they replay.
- Wrong guesses: four evictors (152 against 149) and not counting the indexes (146) do nothing on four nodes. The evictor matters only above 300,000. Next to no lookup happens under the hottest lock.

## The race

RocksDB is 3f1b4a5. In the first table both have the bypass. RocksDB was not given the group's prefetch, and read the disk 3,000 to 5,600 times a second where ours did not.

| one machine, 1 GiB, 25 million writes, in turn | RocksDB | ours | ours with all of the above |
| --- | --- | --- | --- |
| thousands of writes a second | 110, 129, 117 | 151, 150, 151 | 235, 231, 218 |
| the store, GB; indexes and filters, MB | 3.6; 105 | 2.3; 169 | 2.4; 183 |
| in memory, the first 12 s of an empty store | 622, 656, 612 | 545, 541 | 548, 551, 568 |

In those first seconds ours spends 1.2 µs a write on each node in compaction's threads, and RocksDB none.

| separate 8-core machines, 1 GiB, **from disk,** a lighter workload; no patches | 0.1 | RocksDB | ours |
| --- | --- | --- | --- |
| writes a second, flat out | 46,342 | 56,850; 56,247 | 94,865; 89,548 |
| acks' p99 at 40,000, ms; at 20,000 | 4,865; 17 | 62, 302; 127, 18 | 27, 28; 18, 14 |
| the primary's µs, and disk reads, for a write | 93; 0.97 | 85; 0.98 | 60; 0.72 |
| disk, GiB | 6.3 to 8.2 | 7.5 to 10.8 | 4.6 to 5.1 |

In one of our two runs a backup refused 14,096 reads just after the preload.

Against ours: RocksDB passes three scripts in `../repro` that ours fails (`tombstones_pile_up`, `shrunk_values_keep_disk`, `queue_behind_tombstones`). For it: it can be crash-tested, and takes a third less disk.
The safety reason that was given for it is weak, since long strings in pieces and long members under a digest would have bounded RocksDB's memory too, and ours needs the second anyway.
