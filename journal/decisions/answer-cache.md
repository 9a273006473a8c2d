# The answer cache

**Decision, in force: once the runs do not fit in memory and lookups queue for the disk, the engine's memory holds single headers and scanned ranges, compressed, and checkpoints keep them current.**
In one small test it halved a backup's reads of the disk, and saved a seventh of the primary's. **The model's seven-fold saving is not reached.**
On the main job's data it [saves a quarter of them at most, for a third more of the primary's CPU](../measurements/beyond-memory.md).

## The problem

With a third of its files in the page cache, a cluster was fresh at only 30,000 writes a second. Keys are ordered by their hashes, so a page holds a hundred unrelated objects, and the page cache can hardly tell hot from cold.
In [a model](../studies/storage-path.md), the same memory made 0.63 reads a write on four nodes, for 4.5, if it held single objects.

An earlier quick version saved only 4 to 22% of the disk's reads. It was lost with its branch, and was not recorded here.

## The design

| choice | why | the alternative |
| --- | --- | --- |
| Entries are found by key, above the runs | Merges do not disturb them, and a hit skips the filters. A range is one entry, where the runs have a block each. | Records by run and block can never be stale. But every merge would drop them: about 0.3 more reads a write on each node (estimated). |
| A checkpoint updates entries as it writes, and both versions stay until it commits | The work is on the checkpoint's paced threads, and a commit only raises a counter. | Updating at the commit would take seconds under the tree's lock. Dropping them would cost up to 0.6 reads a write (modelled). |
| Buckets of 4 KiB in the order of the hashes, each with its own CLOCK | An entry costs 7 bytes more, and a checkpoint walks the buckets in order. | One collection cannot have more than a bucket. |
| The key is stored, and all is compressed with the engine's dictionary | No answer rests on a fingerprint. | |
| The store gives it memory only while over 2% of lookups find the disk behind | Where the page cache has the runs or the disk keeps up, [the table makes better use of it](run-cache.md#the-split). | |

## Its gain by itself

`scripts/bench-beyond-memory.sh` ran a primary and one backup, each with its share of four nodes' reads, in a cgroup of 1,650 MB. They had 11 million writes for 45,000 albums, restarted, and were offered 10,000 writes a second.
Each column is **one run**, on shared cores and a shared disk, so only the counts mean anything. They are taken when each store had about 780 MB. No answer was wrong, and the nodes ended identical.

| pages read from the disk for lookups, a write | before, with `--memory 400MiB` | caching only parked lookups, with 600 MiB | **caching all that read the file,** with 600 MiB |
| --- | --- | --- | --- |
| the primary | 0.68 | 0.57 | **0.55** |
| the backup | 0.61 | 0.57 | **0.27** |
| a primary and three backups, by arithmetic | 2.5 | 2.3 | **1.4** |
| calls that read the file: the primary; the backup | 3.5; 2.5 | 1.9; 1.6 | 1.5; 0.7 |
| pages for merges, the scrub and loading | 0.1 | 0.15 | 0.2 |

The first column's page cache held half of the files, and not a third. The last two were quick builds, and the last carried only 8,100 writes a second. No rate has been measured.

## Why the code and the model differ

- **A quick disk hides its reads.** A read that must not wait still starts, and mostly has finished by the request's next try. Only one in seven was parked. A cache that admits only those, as the second column's did, hardly fills.
  For the same reason, a lookup counts as one from the disk if its call fails *or* takes 25 µs.
- **It fills a hundred times more slowly than the page cache.** A read of the disk brings one object, and not a page of them. The backup needed two million writes to get there, which is a fifth of the store's age, and a run of 20 s after a restart shows nothing.
  The model also takes in what checkpoints write, if its kind of key is read. That is not built.
- **It gets less of the memory.** The model gave it 54% of all. Of these nodes' 825 MB it had under a quarter, since so small a node spends a third on threads and buffers, and the page cache still had a fifth. The model falls from 0.63 reads to 3.4 with a third of its memory.
- **The primary reads users' keys,** which are drawn evenly, so no cache helps much.

The first two would explain the earlier version's result, but its code is gone, so that is a guess.

## Small nodes

Nodes of 48 MiB with 130 MiB of data, whose page cache was dropped five times a second, carried 570 writes and 6,300 reads a second with it, against 1,090 and 6,000 before any cache. That was one pair of runs on an overloaded machine.
So reads of the disk now never take the table below 128 MiB, and such a node has no answer cache. Two more pairs followed: 1,680 writes against 3,500, and then 3,700 against 3,520. In the last, the engine's caches held nothing at any sample, so they may never have been the cause.

## Not built

Direct, asynchronous reads. The page cache takes only memory that is spare, and [they would save a third of a miss's CPU](block-cache.md#from-the-disk).

## Tests

The engine's random histories run with it, and read in the middle of checkpoints. They fail if an answer is admitted for a key that the checkpoint has already written, or if a clear is not applied.
