# Comparing the whole state, and what to do when it differs

Decision, in force: once a minute, and with each epoch's first record, the log names a slice of the hashes that every node digests at that checkpoint.
Where slices differ, a vote of independent stores decides who serves, and only an operator has a store overwritten.

## The problem

0.1's minutely digests covered what had been written, which replay makes equal whatever the store holds. Its whole digest came six hours after an election,
so a cluster that changed primary more often never had one. And it rebuilt a backup as soon as any other agreed with the primary: a wrong primary and one copy of it had the two right nodes rebuilt.

## Which slice

| option | lost because |
| --- | --- |
| a function of the log's time | Downtime skips slices, and their number must change with the size of the store. |
| a slice with every checkpoint | A slice must end a set of files, so a slow disk could no longer coalesce checkpoints. |
| **a cursor in each mark, and one slice a minute** | |

The cursor says what was asked for, and not what was compared: a node that restarts loses the slice under way. A count of consecutive matches would never
finish on a large store whose nodes restart daily. So each node keeps a bitmap of the 4,096 buckets that have matched.

The scan rests nine times as long as it works, which needs no estimate of the disk. On an idle pair of nodes with 671 MiB in 3 million keys, on a RAM disk and a busy
machine, a pass took three slices. Two slices, with their checkpoints, cost a backup about 0.85 and 1.15 s of CPU, beside the 2.4 s a minute that it used when idle.
Larger stores, real disks and the effect on a loaded cluster were not measured.

## Who serves

| option | lost because |
| --- | --- |
| the primary's side, always | One wrong primary stops every right backup, and goes on building on its wrong data. |
| nobody, until an operator decides | One rotten backup stops the cluster. |
| count the nodes | A copy votes for its source. |
| count the stores that began empty | After a restore, or enough replaced disks, all have one origin and every vote is a tie. |
| **count the faults that each side would need** | |

Two stores count once if they were still one after they had parted from every rival. The winner must beat the rest even with every silent member against it,
or the restart of one node could turn a tie into a change of primary. A backup whose change digests differ has no vote, so a bug in replay cannot depose the primary.

A wrong guess: `abreast trust` first passed over every member that the asked node had not heard from. Asked of a node that had just started, it cleared that node and
condemned nobody, so both sides served. A test met this. It now refuses while somebody leads and a member of the sync set is unheard.
