# One pool of extents, and no deleted files

**Decision, in force: all of a store's runs lie in one sparse file, in extents of 128 KiB that are used again. Space goes back to the file system only when much has stayed spare.**
A primary and one backup are now fresh for ten minutes at 400,000 writes a second, with a p99 of 6.9 ms. Before, it was 456 to 1,654.

**Problem.** Those two nodes carried 400,000 a second with half of the machine idle, and were not fresh. A probe that synced 4 KiB every 5 ms showed the whole disk stopping six times, for up to 3.4 s.
In the two longest stalls, a compaction was inside the discard of a file that it had deleted. A program with no store, writing files at 370 MB/s on ext4 with `discard`, confirmed it:

| the oldest file is | stalls over 100 ms in 480 s | time in which a sync would have waited over 20 ms |
| --- | --- | --- |
| deleted, with buffered or direct writes | 9; 7 | 5.3%; 4.7% |
| written over, with buffered or direct writes | 0; 1 | 0%; 0.3% |

## Options

Only the last was built.

| | |
| --- | --- |
| Recycle whole files, as the log does | Runs grow eightfold at each tier, so a freed file is too small for the merge that wants it. After a wave of merges the disk would hold twice the data. |
| Extents that are files of their own | Small ones need tens of thousands of descriptors. Large ones waste gigabytes, since a store has some 400 runs and most are small. |
| **Extents of one file** | A checkpoint takes three syncs, not 35. Holes are punched to shrink it, so nothing has to move. Exports can no longer be hard links. |

An export is now a list of handles, each of which holds its run. Its copy has a plain file for each run, and a store reads those beside its pool until they are compacted. That kept transfers and archives as they were, and spares a rebuilt node from copying everything once more.

## Hazards

| | |
| --- | --- |
| A reused extent holds intact blocks of another run | Each checksum is seeded with the run's id and the offset. |
| An extent is reused while something needs it | Dropping a run's handle is the only way to free it. Readers, exports and the manifest on disk each hold one. |
| One writer's failed sync drops another's data, and the next sync succeeds | After one failure, the pool fails every sync. |
| Wiped data lingers in spare extents, and behind short runs | A wipe writes only to holes, and turns every older extent into one. A review found a merge that was claimed just before a wipe and slipped past this. |
| A long reader makes the pool grow | The scrub held every partition for a minute. It now holds only its slice's. |

## Measured

[The ten-minute runs](../measurements/figures-of-0.3.md) are one each. In them the disk discarded about 1 MB a second or less, which we put down to the manifests that are replaced.
The one exception was 1.5 GB in the first 40 s of the run at 260,000, with no slow write beside it; its source was not found. The longest gap between acknowledgements on two nodes was 30 ms.

It does not end all slow spells. In the run at 280,000, the disk slowed to about 260 MiB a second at times with nothing deleted, and the cluster did not recover its freshness.

**The pool was not measured alone.** It came with a new codec, cheaper misses and more client threads, and the earlier runs were on another host. We skipped the throwaway that would have shown in a store that deletions were the cause.

| bytes for each write, on one node | aim | now |
| --- | --- | --- |
| written | 240 | 360 to 386: about 110 of log, 100 of checkpoints, and the rest compaction |
| held, with the log and the reserve | 85 | 102 to 107. In a run at an eighth of the size, 63 were live and 22 garbage |

## Wrong guesses

- *A better codec and prompter collection of garbage would lower the bytes that are written.* A node writes more than the 330 that it did, probably because we also lowered the default `--memory`. Less `--memory` means smaller checkpoints, and so a second tier of merges within the ten minutes.
