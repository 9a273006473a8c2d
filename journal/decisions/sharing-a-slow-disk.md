# The log, checkpoints and merges on a disk that has slowed down

**Decision, in force: while a checkpoint waits for a very slow disk, the primary's log takes small turns, and rests between them as its store falls behind. Merges stand aside, large checkpoints share no set, and at most 3 MiB of runs are on their way to any disk.**
[B36's case](../bugs/036-disks-slow-down.md) went over its limit of 5 s in 1 run of 15 on crowded cores, and before in 3 of 14. **So it is better, and not cured.**

## The problem

In that case all disks fall from no limit to 4 MiB a second, with 32 MB of writes in flight, on nodes whose checkpoints have 16 MiB. A trace of each sync and of the stores' gauges showed four things.

| what happened | why |
| --- | --- |
| For 10 s the log wrote 3 MB a second, and checkpoints 0.5. | Each sync took 2 MiB, and [the store's window](short-disk-queue.md) one write of 512 KiB. So the queue only moved from the log to the store. |
| Checkpoints got 2 to 3 MB a second even beside an idle log, and their last writes took 4 s. | Three threads were merging, and each had as many turns as one of the checkpoint's. |
| A store was congested for 7 s, while its level fell to 0.1. | Two checkpoints shared a set, which frees nothing until it ends. |
| The first sync took 2 s or more in 12 runs of 20, which is when a disk counts as stuck. | On a quick disk, the window let all eleven threads have a write in flight. |

## Options

Three to five runs overlapped on five cores, with the machine's load between 60 and 140. The groups of rows were run at different times, and the last was the most crowded.
*Shut* is the longest that any one node was congested or at level 1 in a run.

| | runs | gaps over 5 s | the longest gap, s | runs with a node shut for over 3 s |
| --- | --- | --- | --- | --- |
| before | 7 | 1 | 7.9 | 5 |
| buffered writes wait for the window, alone | 3 | 0 | 2.2 | 2 |
| every node syncs 256 KiB once its checkpoint is urgent, with or without that | 6 | 0 | 2.1 | 0 |
| the same with 512 KiB | 4 | 1 | 8.9 | 3 |
| every node syncs 256 KiB once a checkpoint is due | 8 | 0 | 3.6 | 1 |
| the same with 512 KiB | 4 | 0 | 3.3 | 3 |
| *from here on with the window of 3 MiB* | | | | |
| the level counts only one checkpoint of a set as copied | 5 | 2 | 6.4 | 5 |
| only the primary syncs 256 KiB | 8 | 2 | 6.4 | 3 |
| both | 13 | 0 | 4.6 | 6 |
| both, and the primary rests | 13 | 1 | 5.7 | 3 |
| the primary syncs 256 KiB; no shared sets; merges yield | 10 | 0 | 3.3 | 3 |
| **the same, and it rests** | 10 | 0 | 2.1 | **0** |
| *beside six other cases:* before | 6 | 2 | 6.5 | not traced |
| **as it is now** | 5 | 1 | 10.3 | not traced |

- **The window of 3 MiB** took the longest sync from 2.3 s in 20 runs to 1.3 s in 39. Making buffered writes wait had not changed it. That was kept by reasoning alone: another thread's sync would flush them all at once.
- **Small groups on backups** lost. Their logs then went at different speeds, and in 3 of 8 runs a backup refused reads for 15 to 24 s.
- **The level's new rule** does nothing once sets are short, and was dropped.
- Unshared sets and yielding merges were not measured apart.

## What it costs

- Writes that are already queued wait longer for their commit: at level 1 the log has about a sixth of the disk. A handover does not share.
- A disk that is 20 ms away takes at most 150 MB of runs a second, beside the log's 100.
- Checkpoints of 8 to 32 MiB that have piled up each pay for a set, which is about 35 operations.
- One backup still refused reads for 24 s in 1 run of 15. Before, 2 of 14 had one that did for over 10 s.

## What is left

Both come from a lack of cores before the disks slow down, and are [B757](../bugs/757-starved-nodes-meet-slow-disks.md).

- In the run of 10.3 s, two backups were already holding their replay back. We take it that nothing is admitted until they have worked that off. A trickle at full pressure would hide the gap, and was not tried.
- In 2 of the last 11 runs, one of each build, the primary handed over because its links seemed far slower than a backup's. They were the same loopback.

## Wrong guesses

- *An equal share is enough.* Merges and the ends of sets take half of the store's.
- *A smooth level ends the gaps.* Writes that are already in the log's queue pass no gate.
