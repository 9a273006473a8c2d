# Rebuilds that end, and disks that fill

**Partly in force.** This is 0.1. What it says of full disks has since been replaced by [a reserve that is really held](disk-reserve.md).

**Problem.** A rebuild [repeated for ever](../measurements/two-billion-objects.md#version-01-on-rocksdb) when the primary had no room for the log that was written
meanwhile. A receiver with no room for two copies kept trying. And a node whose disk filled up exited.

## A copy that the log outruns

| option | why not, or why |
| --- | --- |
| send the log beside the copy | ends whenever the link is quicker than the log, but the receiver would hold a second log, and installing it would be a new rule of replication; not tried |
| slow the writes down | a rebuilding backup is to slow nobody; not tried |
| install the stale copy, and then send what it lacks | once opened, the two stores number their tables differently, so it needs an identity for files; not tried |
| **send what is new, in rounds, before installing** | chosen: within one stream a table's name identifies it, and the state machine sees one checkpoint as before |

It ends if the link is quicker than checkpoints and merges make tables. If not, the rounds go on, and `status` says so after three: stopping would
throw away a copy that is finished by the first lull. Only the first round is read through by the receiver, or no round could be short.

Five virtual machines with a slow network, once each: 1.3 GB of data, 25,000 writes a second asked for, the primary's log and free space held at 1.3 GB together,
and the new member's link capped at 100 Mbit/s. Two earlier attempts were void, because the script that held the free space filled the disks.

| | copies or rounds, seconds | it served | writes refused |
| --- | --- | --- | --- |
| before | 104, 135, and a third under way when the load ended | not in 330 s | 8% |
| after | 105, 56, 42, 17 | within 230 s | 4% |

That the refusals came from overload of nodes with two cores is inferred.

**A checkpoint that was sent twice.** A backup that was being rebuilt went on with its own checkpoints, trimmed its log past the copy that was on its way, and
turned that down on arrival. It now keeps its log meanwhile, and turns down an offer that is too old before any file is sent. A test stages this and sees two copies without
the fix. That it is what happened in the one rebuild where this was noticed is inferred. The simulator passed 100,000 seeds with the changed rule.

**No room for two copies.** The receiver is told the size first, and waits. Dropping its old store would make room, but that is the loss of a disk, and only an
operator knows that no other is lost. While it waits, the primary keeps log for it, as for any member that is being rebuilt.

## A disk that fills

A primary that exited had one merit: another took over. So one that is short of room hands over if two backups have some, and refuses writes only otherwise.
Backups stop taking the log a margin later, so that disks which are alike never get that far, and can still commit an election's first record.

With 1.3 GB free on each of four machines and large writes flat out, refusals began at about 650 MiB free. Every node served reads, none exited, and writes
resumed when room was made.

**What is left.** The reserve allows for one merge, and several large ones at once can overrun it. Trimmed log files are kept for 30 s and count as used, so a sudden
loss of room is made up for only after that.

## Deleting on a full disk

**Problem.** Deletions were refused like any write, so an operator could not free room. And letting them in would not have been enough: a deletion is a log record and then an entry
in a new table, and frees nothing until that is merged with the oldest. RocksDB does that once the newer tables are twice the size of the oldest, which on a full disk is never.

| option | why not, or why |
| --- | --- |
| let deletions in, with no limit, as Redis does | in Redis they free memory at once; here they would fill the disk; not tried |
| drop whole tables | serves only `FLUSHALL`, and outside a checkpoint's one step; not tried |
| always merge tables that hold many deletions | every node would pay on every day for a rare one, and one entry can delete a collection of any size; not tried |
| **give deletions half a margin, and have a node that is short merge each part that holds some** | chosen: the reserve already allows for merging one part |

A part is merged only if it fits and no other merge is running, and it goes flat out. Once begun, the round visits all eight, or `FLUSHALL` would free an eighth.
Deletions that reach a part after its turn wait for the next shortage. On four machines with 1.3 GB each and 640 MiB free, a `SET` was refused, `FLUSHALL` was taken, and half of the room was back within 15 s.
Meanwhile the primary marks a checkpoint every 3 s and not every 60, since a deletion reaches no table before one.
A merge's output used to count twice, as used and as owed, so making room would have stopped the deletions and the backups' logs. Now what it has written is taken off what is owed.
A backup that is short while the others take writes merges without a break, for as long as those hold deletions. That was not measured.

**Writes just after a restart or a handover** got in because a new primary began with room, until the next measurement up to 0.1 s later. It now begins with the last one.

## Four nodes on one disk

A ten-minute run on one machine filled its disk, and in its last half minute every request got `LOADING`. The logs were gone with the machine. Digests that differ would look the same,
so it had to be explained. *A failover while all are out of room* was the first guess, and wrong: that gives `MASTERDOWN`, and mends itself once there is room.

Four nodes on a disk of 9 GB, with `--memory 2GiB` and flat out, ended the same way, and showed two faults:

- **Each node counts the same free space as its own reserve,** and they merge at the same moments. All four got `ENOSPC` within 22 ms. This is left: four reserves would keep a fifth of a
  shared disk idle, and a cluster on one disk is for trying things out. It is a documented limit.
- **They then did not exit for about 15 s,** and answered `LOADING`. At exit RocksDB joins its threads, which finish their merges first, and merges are paced. On a large store that is minutes in which
  nothing can start the node again. A failed node now [ends at once](../../crates/abreast/src/machine.rs). From outside that took 1.0 to 1.3 s, for 9 to 10 before. No test covers it, since it is a matter of time.
