# B103: once the reserve is lost, deleting part of the data may give no room back

Found by a review of what B44 and B46 had left.

Mended [for checkpoints of any size](#a-third-fix-deletions-go-ahead), and [for most merges](#a-second-fix-paring).

## How it showed

The journals of [B44](044-checkpoint-outgrows-disk.md#what-remains) and [B46](046-unfit-merge-ends-checkpoints.md#what-remains) admit it. Another program has taken all of the reserve but the log's share.

- A checkpoint of small deletions does not fit. A `DEL` of 200 MB behind it is acknowledged, and frees nothing.
- Half of a hash of 200 MB is deleted, with 40 MiB free. Nothing comes back.

Endless small deletions on a disk that merges slowly lost the reserve too, until [B45's second fix](045-deletions-use-up-reserve.md#a-second-fix-slow-merges).
`FLUSHALL` is the way out ([B100](100-flushall-behind-backlog.md), and see what remains there), or more room, and `status` says how much is lacking.

## Cause

Room comes back when a merge has written what is left of its partition, and a merge sees only deletions that a checkpoint has saved. Both need room first, which is what the reserve is for.

## Fix

A checkpoint that has found the disk full may have 8 of the 16 MiB that were kept for the log. Until it is saved, further deletions free nothing, so that room was of no use to them.
On such a disk deletions are held to about 4 MB for each checkpoint, so theirs then fit, and the merges that follow give the room back.

The first try lent 15 MiB, as a wipe gets, to checkpoints and merges alike. It passed `checkpoint` too, and not `merge`. It was not kept: if the other program took that, under 2 MiB would be left,
where even `FLUSHALL` is refused. At 8 MiB the node is only where small deletions could have brought it before.

## Test

`tests/bugs/disk_space/full_disk_with_reserve_lost.py checkpoint`, which failed without the fix, and `a_checkpoint_that_is_held_up_gets_only_the_room_that_deletions_could_have_used_up` in `room.rs`.
In `stolen` the other program takes what is lent, and `FLUSHALL` still works.

## Cost

If the other program does take it, deletions other than `FLUSHALL` are refused 8 MiB of log sooner. No format has changed.

## A second fix: paring

The merge in `merge` needs 100 MB, and 56 MiB are left in all, so no lending mends it. A merge that keeps finding the disk full now takes turns with *paring* (`engine/src/lsm/paring.rs`).
That writes the last blocks of one run again, less what newer runs hide, and gives the blocks before them a new index. Both results are ordinary runs, so no format has changed, and a crash leaves the old run or the new two.
Cutting off the first blocks would have needed a new format, since a block's checksum is seeded with its offset.

The part that stays keeps its id, so a transfer now tells runs apart by name and size.
`a_run_that_is_cut_between_rounds_is_sent_again_under_its_name` in `cluster/tests/cluster/room.rs` fails if it goes by the name alone.

Tests: the script with `merge`, and `engine/tests/engine/paring.rs`, which fail without it. One crashes the disk at every operation. Another compares with the model on a tight disk, and passed with 300 seeds and 3,462 cuts.
It fails if the two parts change places, or if a clear is left out.

Cost: none until a partition's merges have failed twice in a row on a disk that is short. Then the partition gets more runs, up to 47, and the merge is tried once between any two pieces.

## What remains

Until the third fix: `large`, where 12 MB of deletions were unsaved when the reserve was lost. Smaller checkpoints would not mend it, since those deletions are one record.
Nothing in the store is garbage until they are saved. Dropping the hash first, as the log allows, would leave a store that is the state at no position, and that is what every copy, archive and digest is made from.

Lending a checkpoint 13 MiB in place of 8 was tried, which leaves just enough for `FLUSHALL` to be taken. `large` passed. With 18 MB of deletions in place of 12 it failed again, and now with 3 MiB left, where no other deletion is taken.
That only moves the limit, at the cost of the last way out, so it was not kept. No rule can save deletions that are larger than all the room there is.

Paring needs a sixteenth of the run free, and an eighth of it to be garbage. It cannot cut a run that came in a copy and is still a file of its own, or one that is known to be damaged. Otherwise the merge waits for room, as before.

## Attack

In `stolen`, both nodes were also killed and restarted on their full disks before `FLUSHALL`. They elected a primary, took it, and gave the room back, in 4 runs of 4.
One of those still exited with 1, with its store at 0 MiB. Its output had been cut short by a pipe, which is the likely cause.

Paring held in about 510 cuts on real nodes, checked against a model, with 26 kills, 6 restored archives, 3 `FLUSHALL`s, bit flips, `verify`, `HSCAN` and two transfers in rounds.
Two leads about paring beside damage were staged later, and were both right: [B193](193-paring-beside-damage.md).
While a transfer holds the old run, paring takes room and frees none: one `HDEL` was refused for 15 s.
The test of a cut between rounds first had polls of 30 s, and failed once in 512 runs, after 66 s; that output was lost. We infer the same two polls as in [other tests](../decisions/tests-that-raced.md), and it now has the real poll.

## A third fix: deletions go ahead

Deletions that are larger than all the room can be saved after all, a mebibyte at a time, if the store may for a while be the state at no position (`store/src/checkpoint/ahead.rs`).
It is then its last checkpoint less some objects that the committed log has deleted since, and replaying that log makes it whole. The metadata names the record. Until a checkpoint has passed that:

- Reads before it are interrupted, and the scrub and `verify` skip their scans. Archives and exports are refused.
- A copy is allowed, since it carries the metadata, and its receiver replays the same log.
- If a loss is accepted that gives up that record, the store counts as damaged. That takes a lost reserve and damage to every log at once, and could then cost the store. It is the fix's price.

The first build stuck all the same, in `large` and in B374's scene. The whole checkpoint came to fit with 456 KiB to spare, and no merge could then run. The first fix had that fault too. So the last room belongs to merges:

- A checkpoint of over 1 MiB is not committed if it leaves under 12 MiB, while it has deletions that could go ahead.
- Merges that are due may have 6 MiB of the log's share, down to a floor of 6.
- Below 12 MiB, deletions get 1 KiB for each measurement. That trickle also passes the backlog of a stuck checkpoint, so a `DEL` gets in when it is new data that does not fit (`written`).

Tests: `large`, which fails on the build before, `written`, and two tests in `store/tests/store/full_disk.rs`. They compare the digests with those of a roomy disk, and restart an incomplete store.
[B100's](100-flushall-behind-backlog.md) scene waited for deletions to be refused for good, which they no longer are. The other program now takes what comes free meanwhile. Staging it with 40 MB of new data was tried first, and lost a race with their checkpoint in one run of two.

Cost: a program that takes every free byte now leaves 6 MiB, and not 8. The checkpoint's metadata has one more field, only while it is incomplete. 0.3 ignores that field, and replays the same log before it serves. No request takes a further step.

Merges keep the limits that [paring](#what-remains) has. With 6 MiB, a partition of over about 100 MB gives room back only once nearly all of it is deleted. Only a reserve that no other program can take would end that:
extents that the pool keeps allocated. That was weighed and not built, since it changes how every node on a disk counts its room.

Both nodes of `large` were also killed while incomplete, and started again: once on this build, and once on 0.3.0 with room. Each time the counts were right, and `verify` agreed.
