# Compaction leaves alone the runs that a transfer has sent

A transfer holds a `CopyGuard` for each run that the receiver has. The engine merges such a run only if that frees eight times
what would have to be sent again, if the disk is short of room, or if the partition is crowded. Newer runs are merged among themselves as usual.

## The problem

Each round of a transfer sends the runs that are new, and a compaction's output is new. So a round was twice what had been written
during the round before, or more, and on a link twice as fast as the writes the rounds did not shrink. The test of a rebuild under load
[failed about one time in ten](strict-tests.md) on a crowded machine.

Megabytes in each round:

| | before | after |
| --- | --- | --- |
| the engine alone, with a link twice as fast as the writes: new keys | 23.2, 22.4, 16.6, 18.3, 15.4 | 23.2, 10.9, 4.7, 2.0, 0.5 |
| the same, with overwrites | 23.2, 21.9, 25.5, 26.3, 28.0 | 23.2, 10.9, 4.7, 2.0, 0.5 |
| that test, six runs of each side by side | 8.9, then 6.0 to 6.2; two runs needed a third round of 4.5 and 5.0 | 8.9, then 3.8 to 4.1 |

## The options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Stop compaction during a transfer. | A long transfer would run into the write stall. |
| Put off only the merges of full tiers. | With overwrites, a merge for 30% of garbage still rewrites the other 70%. |
| Leave alone whatever an export pins. | The sender lets go of each run once it is sent, so that a short disk can free it. Keeping the pins would take that away. |
| Send the log beside the copy. | It is a new rule of replication. |
| **A guard that is only a hint** | It is one more condition in the plan, and holds no space that the engine needs. |

The price is that garbage stays until the transfer ends, about as much as is overwritten or deleted meanwhile, and that the merges
which were put off then fall due together. A merge that is under way when a round begins still finishes, and its output is sent in the next round.
