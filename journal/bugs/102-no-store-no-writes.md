# B102: a node with no store saves no writes until its copy has arrived

Found by a review of what B37 and B38 had left.

Mended first for a node that has kept its log, and [later](#a-second-fix-a-log-begun-anew) for one that the primary's log no longer reaches.

## How it showed

The journals of [B37](037-trust-stops-the-cluster.md#what-remains) and [B38](038-rebuild-without-room.md#what-remains) admit it. Of three nodes, one has lost its store and waits for room for its copy,
and another fails. None of 148 deletions was then taken, in 15 s. `status` says that no backup can save a write, and what the node waits for. No write is lost.

## Cause

Such a node gave up the stream of the log to ask for its copy, since it could trim none of that log, which would take the copy's room. One that the log no longer reaches has no log to go on with.

## Fix

A node that has kept its log takes its copy beside the log, as one with a wrong store does. It trims nothing, so two rules keep the log out of the copy's room:

- Unless it has room for the copy twice over, it takes no log while two other members can save writes. A member that is stalled or waits for a checkpoint is no longer counted as one.
- What has yet to arrive of a copy counts as used. So a sole backup is short of room, and writes are refused, before the log can take that.

## Test

- The simulator's `so_does_one_that_has_lost_its_store` catches `LeaveLogForCopy`, which is the old rule. `writes_that_a_backup_with_no_store_confirms_outlive_the_primarys_disk` checks that nothing is lost.
- `room::a_backup_with_no_store_and_no_room_for_one_saves_writes_only_when_no_other_can` and `room::a_log_with_no_store_leaves_its_copy_the_room_that_it_has_been_given` (cluster). Each failed without its rule.
- `tests/bugs/disk_space/node_without_store_saves_no_writes.py`: 145 of 145 deletions were taken.

## Cost

The log that such a node takes as the sole backup, while its copy does not fit, adds to the room that it lacks. If it has left the log to others and one of them fails, writes wait until it has caught up.
No format or protocol has changed.

## What remains

A node with an empty disk, or that was away until the primary's log was trimmed past its own, saves no writes until its copy has arrived. That is the script with `emptied`, which failed until the second fix: none of 147 deletions was taken.
It takes two failures among three nodes, or one among two, and loses no write.

At first no code was written for it. The node would have to begin a log after a gap. One that has a log would give up committed records for that before it has a replacement, which no node may do.
An empty one could, but it would then report a position without holding one record before it, and elections and the evidence against old disks would have to be argued again for that.

A second look found that the state itself is not new: it is that of a node which has installed a copy and then lost its store. So an empty node could begin its log at a mark of the primary's, and start again.
It was not written then. The writes that it confirmed would outlive the primary's disk only if a stopped member had a store and had reached that mark, and among two nodes there is none.
It would also give up the half of a copy that it has, and its log would take the next one's room ([B148](148-log-crowds-out-copy.md), [B160](160-restarts-use-up-room-for-copy.md)). Both put off the second copy of all the data, to end an outage that loses nothing.

It was then written, for the narrowest case. The primary announced the mark at which its log begins. An empty node whose copy had been turned down for room began its log there, and restarted. `emptied` passed, in its one run, with 145 of 145 deletions taken.
It was not kept, and no loss was seen or looked for:

- The node then counts as having caught up, though it has none of what it confirmed before its disk was emptied. That looks the same as a lost store, but the simulator has no such fault, and time did not allow one. A mistake there would lose writes.
- It takes all the log that the primary has kept, and can trim none, on a disk that already lacks room for its copy.
- The bug would stay open for a copy that fits and takes hours, and for a node with an old log, which are the usual cases.

## Attack

In 20 runs on three or four nodes, the node with no store was the only backup for 2,800 to 45,000 writes. Then the primary was killed or paused, or lost its disk or its store, or all were killed, or the
coordinator's value was made anew, or that node was restarted. Six of the faults came within 0.1 s of the install. No write was lost, and `verify` agreed each time. The kills kept unsynced pages.
A node that left the log to others for 50 s piled up neither memory nor connections, and confirmed a deletion 0.1 s after the other backup was killed.

One bug was found: a copy that is interrupted on a tight disk may not fit again ([B148](148-log-crowds-out-copy.md)).

## A second fix: a log begun anew

A node that waits for a checkpoint, and whose leader has had no lease for 2 s, begins an empty log at a committed record of the leader's (`replication/src/node/anew.rs`, `cluster/src/backup/anew.rs`). The earlier objections, in turn:

- **It gives up no record.** An old log is set aside, with the way back of [B196](196-search-strands-sound-store.md), and an old store is kept until the copy has come.
- **It keeps its half of a copy,** and does not restart. The leader takes the same stream as a copy beside the log.
- **Its log is trusted only once it has caught up,** and counts in an election only beside a whole log that reaches its start. So what it confirmed before its disk was emptied is in one of the two.
- **It begins where the leader's log starts,** if that leaves the copy its room. The leader keeps its log for members that are away, so they can go on with the new one if the leader's disk is lost. Otherwise it begins at the checkpoint.

Doing this for every copy was weighed and rejected. A new member would count before it had a store, so `member remove` or a new zone could leave one store where the operator expects two. For the same reason a restored cluster still waits for its second store.

Tests: the script with `emptied`, which fails on the build before. In the simulator, `so_does_one_that_the_log_no_longer_reaches` catches `LeaveLogForCopy`, and `a_log_that_is_begun_anew_stands_for_nothing_until_it_has_caught_up` catches `TrustLogBegunAnew` losing a write.

The random runs seldom wait 2 s for a copy. With that wait set to nothing, 9,000 seeds began 6,089 logs anew, and every promise held.
The first rule counted the 2 s from the request. An older story caught it: behind a slow link the first answer alone takes that long. It now goes by answers that show no lease.

On real nodes, one with an old store took deletions 2.5 s after the other backup was killed. In one run each, none was lost when the primary's disk was then emptied: with the third node 9 s late, and with that node and this one on 0.3.0.

Cost: among two nodes, the writes that are taken meanwhile share the fate of all older data. If the second disk is lost too before the copy has come, they are gone with it, where before they were refused.
Gossip has one more field. A leader of 0.3 does not give it, and then the node waits as before. No format has changed. A node whose data is too old to be checked also still waits, and so does one under recovered metadata.

## What is left, and why

[B584](584-new-log-is-given-up.md) and [B585](585-new-log-keeps-old-store.md) are finished. Writes still wait for a copy in these cases, each on purpose:

- The node's data is too old to be checked, or the metadata was recovered. Its log may be the last copy of something, and cannot be shown to be superseded.
- The copy has no room to spare beside a sound store. A log that cannot be trimmed would take that room, and then no copy would ever fit.
