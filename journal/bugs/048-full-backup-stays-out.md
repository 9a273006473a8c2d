# B48: a backup whose disk was full stayed out, even after `FLUSHALL`

Found by the testers of `a240445`.

## How it showed

`tests/bugs/disk_space/full_backup_never_sees_deletions.py`: the cluster was empty, and the backup still refused reads.

## Cause

A backup that is out of room takes no log, and so no deletions. Nothing sent it a copy, and a copy was refused on a disk that is short.

## Fix

Each node tells the others the size of its store. A backup that takes no log asks for a copy, [beside the log](037-trust-stops-the-cluster.md), once the primary's store
fits in its free space and would end its shortage. A copy that replaces a sound store may use the margins, since the old one is deleted straight after.
The old store stays until the copy has been checked and installed.

## Test

- `room::a_full_backup_takes_a_copy_once_the_data_has_shrunk` (cluster).
- The simulator has the fault `OfferCopy`, in its random runs too, and the story `a_sound_backup_that_takes_no_log_is_given_a_copy_when_it_asks`.

## Cost

Protocol 7: `store_bytes` in each node's remarks. Speed was not measured.

## What remains

Such a backup has about 200 MiB free at most. If more data than that remains after the deletions, or another program has taken that room, it stays out until an operator grows its disk or empties its folder.
A fix that deletes its store before it has a replacement was [tried, and not kept](#a-second-try).

## Attack

With 300 MB of 800 left, on a disk of 900 MiB, the backup stays out. That is `full_backup_never_sees_deletions.py partly`, which is expected to fail, so B48 stays open.
The case with `FLUSHALL` passed. A sound node that takes a copy is in half of the runs of [B37's new story](037-trust-stops-the-cluster.md#attack), and lost no write.

## A second try

A fix for `partly` was written, and not kept. The backup left the sync set, had two other members verified, and deleted its store to make room for the copy. So it gave up committed data
before it had a replacement, on its own judgment of other nodes' disks. Every node that is as full would do that at the same moment. The bugs that lost data (B5 to B7) were of that kind, and
the rule since then is that only an operator accepts such a loss. A backup that is out costs no write.

Within that rule, the copy has to fit beside the store. Lending it the reserve would give the script 265 MiB, where it needs 287. Taking the missed log after all would help only if that is under 200 MiB.
Replacing the store a partition at a time would leave, after a crash, one that is the state at no position. These three were weighed, and not written.

No fix within the rule covers every case. If the data that remains was written after the backup left the log, and is larger than its free room, then the disk cannot hold the old state and the new at once, however they are sent.
Where the backup already has most of what remains, as in the script, sending only the difference could fit. Two stores share no files, so that needs a way to compare them key by key, and a new kind of transfer. It was not tried.
[Paring](103-lost-reserve.md#a-second-fix-paring) does not help either. It frees only what the node's own checkpoints have deleted, and dropping what the primary has deleted since would give up the old state before the new one is there.

So B48 stays open. What was mended:

- `status` said to delete data, which does not reach such a node. It now says so, how much room or how small a store would do, and when the folder may be emptied.
- That way out could fail: a node with no store was refused a copy that would leave it short, though the others may be short on disks of the same size. It now takes one, unless it shares its disk.
- The size that the primary announces was of its last checkpoint, so on an idle cluster it did not fall with the merges that followed. This one has no test of its own.

Test: `room::a_full_backup_keeps_its_store_and_says_what_it_waits_for_and_once_emptied_it_returns`. Protocol 8: `leaves_log` in each node's remarks.

## Attack on the last mend

Each of the three things that `status` advises was done in the scene of `partly`. With the disk grown by just the 103 MiB that it named, the backup served reads after 3 s. With the data deleted down to the size that it named,
after 35 s, though it was then short again. With its folder emptied, after 9 s, on a disk that its copy left short.

## A third try

Taking the missed log after all was written, and not kept. The backup went back to the log once the primary's store was smaller than its own, for as long as it had room beyond its reserve. That gives up no data, and `partly` passed.

But the backup cannot know how much lies between it and the deletions. With 1,100 MB written in place of 800, it took the log until 6 MiB were left, and never reached them. When the data then shrank to 100 MB, no copy fitted,
and it stayed out. Without the change it came back from that. So the change mends the script's sizes, and spends the room that the first fix needs at others. One run was made of each.

## A fourth try, which is kept

Since [B414](414-restart-uses-up-full-backups-reserve.md), the primary tells a full backup how much log it lacks, which the third try could not know.
The backup goes back to the log if all of that fits beside its reserve, the primary's store would end its shortage, and no copy fits. It gives up no data.

`partly` passed in three runs of three. With 1,100 MB written and 100 left, the backup did not take the log, and kept its 285 MiB for a copy.
That run did not get its copy within the script's 40 s, with or without the change, since the primary's merges were slow on a crowded machine.

B48 stays open for a backup on which neither the backlog nor a copy fits. That is the mode `beyond`, which is expected to fail.

`partly` stays open too. It passed in one full run of the tests, and failed in the next: 40 s after the deletions the backup had 98 MiB left and took no log, while the primary's store had 287 MiB. Which of the rule's conditions kept it out is not known.

## Why `partly` failed

Eight runs of the fourth try, four at once on four busy cores, failed six times, in two ways:

- In four, the backup was still taking its backlog by fits and starts. The rule was asked anew for each group, and log that was not yet checkpointed counted twice: as used, and as owed. So it stopped until its checkpoints caught up, and those slow down when no log arrives.
- In two, it had taken the whole backlog, with 45 and 94 MiB left. It was then out of room again, and its merges had hardly begun.

Both come from writing 200 MB that the same backlog deletes.

## A fifth try, which replaces the fourth: the difference

The primary sends every object of its checkpoint, in the engine's order. The backup walks its own beside them, and writes what differs as one more checkpoint (`store/src/checkpoint/difference.rs`, `cluster/src/transfer/difference.rs`).
One rename of the manifest turns the old state into the new, so no store is given up before its replacement is there. A digest covers the whole listing. To the state machine it is a copy like any other.
A difference that adds more than it deletes is not committed, so that trying cannot use up the backup's room, as the third try did.

It goes by the size of the primary's live data, and not of its files, so it does not wait for the primary's merges. While it is written, the reserve is lent as it is to a merge. So it is for a copy of up to 8 MiB, as a flush leaves.

Tests: `partly` and `beyond`, which fail on the build before, and `store/tests/store/full_disk.rs`, which compares random stores and covers new code.

Cost: one more receipt and one more field of gossip. A backup asks for objects only if its primary gives that field, which 0.3 does not. No stored format has changed. An attempt sends the data uncompressed by the engine, and stops when the backup's disk is full. Its speed was not measured.

## What no fix can mend

In `newest`, the 300 MB that remain were all written after the backup left the log, and it has about 285 MiB. Random data cannot be stored in less, so its disk cannot hold the old state and the new at once.
Every state of the log in between is larger still. So the backup must first give up data that it has not replaced, and the manual promises that it never does.
That promise and the one that deleting is enough cannot both hold here. The first was kept, since it guards data, and `status` tells the operator how to overrule it. `newest` is expected to fail.

One more way was weighed, and not built: to save only the deletions of a difference first, as [B103's](103-lost-reserve.md#a-third-fix-deletions-go-ahead) go ahead of a checkpoint, and the rest once merges have made room.
But there the node's own log makes the store whole again, and here it has no such log. If the other disks were lost meanwhile, it would have no state at all. So that too gives up the store before its replacement.
