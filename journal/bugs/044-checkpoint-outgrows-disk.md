# B44: a checkpoint outgrew the disk, and `FLUSHALL` waited behind it

Found by the review of a240445.

## How it showed

One value under many keys packed sixteenfold in the log and not at all in the store. Its checkpoint never fitted, on any node, and `FLUSHALL` freed nothing (`tests/bugs/disk_space/checkpoint_outgrows_full_disk.py`).

## Cause

The reserve counted the packed log. Checkpoints were taken strictly in turn, so the wipe's came after the one that did not fit. Sixteen small ones then piled up, and stopped all writes.

## Fix

- The reserve counts the unsaved records as they were before packing.
- A checkpoint that has found the disk full takes in all those that wait, up to the last wipe. That set writes nothing from before the wipe, and still gives each checkpoint's digest.
- While a checkpoint is stuck, the number of those that wait stops neither writes nor replay, so the wipe gets in. Their bytes still do.
- A wipe that is held up may have nearly all of the reserve, the log's share too.

## Test

`a_wipe_passes_checkpoints_that_do_not_fit_the_disk` in `store/tests/store/failing_engine.rs`, and `the_room_for_a_checkpoint_is_that_of_its_records_before_they_were_packed` in `cluster/tests/cluster/room.rs`. Both failed without the fix.

On real processes, with most of the reserve lost, 1 or 40 MiB free and 22 checkpoints stuck, `FLUSHALL` freed the store and the nodes verified, after a restart too.

## Cost

Data that compresses well makes a disk nearly full sooner, until its checkpoint is taken three seconds later. A `verify` or a slice of the scrub that a wipe passes gives no digest on that node. No format has changed.

## What remains

If the reserve is lost while about three whole checkpoints are unsaved, the bound on memory stops `FLUSHALL` as it does any write, until there is room for one of them. That became [B100](100-flushall-behind-backlog.md), which is mended.
A `DEL` does not pass a checkpoint that is stuck: [B103](103-lost-reserve.md).

## Attack

The fix held, and its script passed. `a_wipe_that_passes_checkpoints_changes_no_digest_no_read_and_nothing_that_a_crash_leaves` runs random logs with members, clears, `verify` points and two wipes on a disk that is full.
The digests are those of a store with room, slow readers get their own prefix or none, and a power cut while the set is written leaves a whole prefix.
`only_a_wipe_gets_the_logs_share_of_the_reserve_and_it_leaves_some` covers the lowered floor. By reading, an archive whose point a wipe has passed marks another.
