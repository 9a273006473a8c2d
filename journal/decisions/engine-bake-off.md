# Which engine under the memory layer

**No longer in force.** The contest is over, and [our own engine](lsm-engine.md) won it.

**Decision: build a thin format for checkpoints, beside RocksDB at its best, and keep the one that wins on the cluster. A tie goes to RocksDB.**

**Problem.** Beyond memory, 0.1 keeps a fifth of its rate even when every file is in the page cache. A miss costs 18 to 26 µs of CPU from there, and about 80 from disk.
At 400,000 writes a second there are 80 µs for a write and its reads on all four nodes, and several misses in each.

**Measured** in January 2027 with throwaway programs, on a shared 32-core virtual machine. 25 million objects (18.9 million live, 3.3 GB; 60% of 8 to 60 bytes,
40% text of 20 to 400) arrived as 40 sorted checkpoints. Every lookup's value was checked. Single runs of 1 to 2 s: allow 20%. Most ingests ran in a memory file system.

| | ingest and compaction, ns an object | bytes written an object | GB on disk | present key, cached, µs | absent key, µs | from disk: CPU µs; lookups a second |
| --- | --- | --- | --- | --- | --- | --- |
| RocksDB as in 0.1 (2 to 21 runs) | 1,420 | 211 | 2.56 | 7.5 | 2.3 | 26; 93,000 (t) |
| RocksDB, 1 KiB blocks, uncompressed, `MultiGet` of 256 | 830 | 259 | 3.14 | 3.9 | 1.0 | 11; 43,000 (u) |
| the same, compacted to one run | 2,890 | 566 | 2.78 | 3.0; mapped 2.4 | 0.3 | 5.7; 76,000 (u) |
| that run in 2,609 files, as at 2 billion objects | | | 2.80 | 4.5 | 0.8 | 26; 19,000 (u) |
| LMDB | 2,040 | 2,202 | 4.67 | 2.7 | 2.6 | 21; 78,000 (t) |
| bf-tree | 2,380 | 1,183 | 4.14 | 3.2 | 3.3 | 19; 90,000 (t) |
| lsm-tree (fjall's) | 2,240 | 608 | 3.03 | 5.7 | 1.4 | 27; 79,000 (t) |
| redb (in a memory file system) | 8,100 | 4,103 | 4.22 | 11.9 | 8.1 | not run |
| **runs and one maplet,** 1 KiB, uncompressed | 256 | 222 | 2.90 | 2.0; prefetched 1.5 | 0.1 | 2.6; 157,000 (u) |
| **the same,** 512 B, LZ4 with a dictionary | 1,240 | 166 | 2.16 | 2.3; prefetched 1.7 | 0.2 | 3.2; 140,000 (u) |
| a bare read of 1 KiB | | | | 0.7 | | 15; 83,000 (t). 1.7; 186,000 (u) |

(t) 32 blocking threads. (u) One thread, io_uring, direct I/O. The prototype's lookups ran on 40 runs that were not compacted; its ingest figures compact 16 at a time.

- **Compression is most of the ingest.** With it, the prototype is hardly cheaper to write than RocksDB. Zstandard with a dictionary saved 43% of the disk, at 3.2 µs a lookup; the made-up text may flatter dictionaries.
- **RocksDB's io_uring overlaps reads only within one file,** so its gain goes when there are thousands.
- **The four other libraries write 3 to 19 times as many bytes,** and we found no batched or asynchronous reads in any. Marble, libmdbx, WiredTiger, SplinterDB and Tidehunter were not run.
- **The maplet alone at 2 billion entries:** 2.4 bytes each, 0.5% false positives, 0.5 µs a probe (0.1 prefetched), about 1 CPU-second a checkpoint. With the blocks' fences the index is 3.8 to 5 bytes an object, twice RocksDB's.
  Rebuilding it from a 4-byte hash stored for each record takes 9 ns a record; loading a saved one, 1 to 3.5.
- **Cheap reads need depth and few rings:** 20 µs at depth 1, 4.2 at depth 8, and 8 to 10 with eight rings on this disk's single queue.

**Risks.** The prototype is some 500 lines and leaves out all that is dangerous: the manifest, recovery, tombstones, members, large values, concurrent changes. We guess 3,000 to 4,000 lines in all,
in place of a library with years of testing. In return it can run on a simulated disk, which RocksDB cannot from Rust. Its run numbers allow only 64 runs a partition.

**Not measured:** scans, RocksDB with a dictionary, reads during writes, more than 3.4 GB, and anything inside the real store. RocksDB's lookup costs 7.5 µs here and 18 to 26 there, so expect the same of this.

**A wrong guess.** The first design set 400,000 a second for ten minutes on one machine without doing the sum for its disk: at 140 bytes a write that is 134 GB, on a disk of 75.
