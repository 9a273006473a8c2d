# How compaction knows where the garbage is

**Decision, in force: each run keeps a sample of about 200 of its entries, drawn by size. Garbage is worked out from those samples and the other runs' filters, whenever the runs change. A merge drops every tombstone for which no older run's filter has an object.**

**Problem.** A checkpoint used to look up one small value in eight in the older runs, and add a guess of the old version's size to a counter in the manifest. Three things went wrong, and RocksDB got each right:

| case | before | now, one run each |
| --- | --- | --- |
| 5.5 million keys come and go beside 44 MiB that stays | 3.6 times the live data, since tombstones never counted, and went only in a merge of the whole partition | 1.3 times, 20 s after the last write |
| 400 MiB of large values are overwritten by small ones, and then deleted | never came back: seven in eight were not looked up | 1 MiB is left after 11 s |
| the head of a queue through which millions of jobs have gone, after a restart | 10 s | 0.09 s |

## Options

| | for | against |
| --- | --- | --- |
| Count every overwrite at the checkpoint. This was the plan. | No sampling. | It is not exact either, since only the block's average size is known in memory. Delete the 900-byte values from among ten times as many counters, and it sees 9% of garbage where there is 90%. It probes every older filter for every object. And the counters have to be handed on across merges that overlap checkpoints. Not built. |
| Read random blocks in the background. | Unbiased whatever the sizes, and has no state. | Thousands of random reads after each checkpoint, which a slow disk cannot spare. Not built. |
| **Keep that sample in memory, as hashes.** | As unbiased. It costs a checkpoint one push for each object, and 5 KiB a run. It also tells how deep a merge must go to drop each tombstone. | About 3% of error in each run, and the filters' false positives add a quarter of a percent for each newer run. |

So the old fault was not sampling, but sampling by count. A sample by size cannot overlook a large value, because it lands in that value in proportion.

## With it

- **A long merge is preempted** by any that is eight times smaller. The alternative was to keep one thread for short merges, which fails on a disk that is short of room, where only one works, and needs a definition of short.
- **A merge that finds the disk full goes to the back of the queue.** Before, it was chosen again for ever, ahead of 31 that would have made its room.
- **A scan reads 64 blocks at most,** and returns the part of its range that it has covered.
- **Compaction is charged for the blocks that it reads.** It used to be charged for what it kept, and so outran its budget on overwritten data.

## Wrong guesses

- *A run's padding to whole extents can count as garbage, and then tiny runs need no rule of their own.* Any two small runs then looked half garbage, and a store of under 30 MB was rewritten after almost every checkpoint.
  A transfer sends only new runs in its later rounds, so its rounds never got shorter, and the test of a rebuild under load failed.
