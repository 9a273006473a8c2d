# What is left in the storage path

These measurements were made beside [records and words](../decisions/records-and-words.md). Only the log's settings have been taken up, and the scrub mended. [Templates](../decisions/templates.md) came later, and saved CPU but only 3 bytes.

| bytes for one write of the main job's ten minutes | `b7ed51c` | with records and words, estimated | the aim |
| --- | --- | --- | --- |
| written, with the log | about 355 | 330 to 340 | 190 |
| held, with the log and the reserve | 90, after 185 million writes | 72 to 79 | 67 |

The estimates add the engine's figures, from scaled-down runs and from 200 s at full size, to a full-size log (1.1 GB) and reserve (3 GB). Ten minutes at 400,000 fit a disk of 75 GB below 78.

## Why the rate falls in overload

Four nodes of `b7ed51c`, with default options, were offered 400,000 writes a second for ten minutes. Their threads' CPU times were read four times, in one run.

| seconds | 0 to 152 | 152 to 224 | 514 to 583 |
| --- | --- | --- | --- |
| writes a second | 390,000 | 315,000 | 240,000 |
| the primary's µs a write: client threads; compaction; all | 14.4; 0.7; 20.9 | 19.0; 1.6; 28.0 | **27.0**; 2.0; 37.0 |
| a backup's | 4.3; 0.5; 11.8 | 6.3; 1.5; 16.5 | **9.7**; 2.3; 21.2 |

**Client threads are 78% of the primary's rise, and compaction is 8%.** The disk was not read. Reads a write stayed near two, and the fall began at about the time that the data outgrew `--memory`.
So the likely cause is misses, which the engine answers from the page cache. That is inferred: the run was not profiled. Records made a lookup cheaper in the engine alone, but not the client threads of real nodes. So most of a miss's cost may lie elsewhere.
[A later profile](../decisions/group-lookups.md#where-the-time-went) has the answer.

## Young runs in memory

A checkpoint's runs could stay in memory until their first merge, with the log kept meanwhile. There are two ways to keep that safe.

**All partitions are written out at the same checkpoint,** every *k*th. The manifest is then still one exact prefix, and only the log's trimming changes. The recorded checkpoints were merged in groups before the engine took them:

| *k* | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| the engine's bytes written for a write | 205 | 169 | 146 | 118 |
| runs on disk in a partition | 7.6 | 6.6 | 4.9 | 3.4 |
| GB of memory, by arithmetic, on a node of 12.5 GiB | 0 | 0.5 | 1.1 | 2.1 |
| GB of further log, likewise, if writing them out takes *k* more | 0 | 1.3 | 2.6 | 5.3 |

**Each partition has its own position** in the manifest. That needs about half the memory and log for the same bytes. But after a start the store is no prefix until replay has passed the newest partition, so reads, the scrub and exports must wait.

Either way the kept log takes more disk than the runs would: about 7 more bytes held at *k* = 4. So young runs must give way as the disk fills. They would save next to no CPU: no function of the kernel's write path had over 0.2% of the checkpoints' threads.
Even *k* = 8 writes about 245 bytes with the log, so 190 also needs a smaller log.
They were left unbuilt for that reason, and since their memory would come out of the cache, whose misses cost more than any write.

## Packing the log

100,000 records of 315 bytes, in slices of 60 KB. Zstandard's times are the best of five passes on a busy machine, and LZ4's are of one.

| for one record | bytes | ns to pack | to unpack |
| --- | --- | --- | --- |
| Zstandard 2, as before | 132 | 1,235 | 413 |
| Zstandard 1 | 138 | 1,140 | 395 |
| the same, with matches of at least 5 bytes and a hash table of 2^13 | 135 | 973 | 357 |
| with matches of at least 7 | 142 | **772** | 306 |
| Zstandard −1 | 164 | 735 | 234 |
| LZ4 | 180 | 825 | **127** |
| keys, short values, text and other values as four streams: Zstandard 2, less the splitting | **120** | 1,330 | 490 |
| the same, at level 1 with matches of at least 7 | 125 | 869 | 366 |

The third and fourth rows need no new format, and **the fourth is now in use.** On two real nodes at 100,000 writes a second, in one run each, packing went from 1.29 to 0.92 µs a write, and unpacking from 0.38 to 0.29.
In the main job's ninth minute the two had taken 3.5 µs over four nodes. The 10 more bytes take a node further from 190, but CPU limits that job and the disk's bandwidth does not. It has not been tried on other data.

## Smaller things

- The reserve counts all of a checkpoint's log until it commits, though most of its runs are written by then. Subtracting those would save about 2.5 bytes held.
- The scrub took 0.2 µs a write in the run above. It scanned its slice twice, and read the clock for every object. [That is mended](../decisions/append-buffers.md#smaller-steps).
