# B37: `abreast trust PRIMARY` stopped all writes and reads

Found by the review of a240445.

## How it showed

In `tests/bugs/digests/trust_stops_the_cluster.py` both backups are condemned at once. The primary lost its lease until the first copy had arrived.

## Cause

A node had one stream from its leader. To get a copy it gave up the log, and so confirmed nothing and backed no lease.

## Fix

The copy has a stream of its own, beside the log (`replication/node/copy.rs`). The node stays in the sync set, and takes batches even while the copy is installed, if its log is kept.
It then opens a new stream for the log, as after any install, so that no late answer lets its reads go back. Granting rebuilds one at a time would not have helped a sole backup.

The receiver's log now grows during a copy, and it may have no room to keep it all. It then asks for another round, as the sender does for its own log.
`abreast backup` of such a node waits for the new store, which it used to do only because the old one stood still.

## Test

`sim/tests/sim/rebuilds.rs`: `writes_go_on_while_every_backup_is_rebuilt_at_once`, with one to three backups. It catches the weakening `LeaveLogForCopy`, which is the old rule.
In the simulator an install that keeps the log now runs beside the syncs, in its random runs too.

`half_a_copy_is_deleted_once_its_sender_is_replaced` waited for the node to leave the sync set before its fault. That was this bug, and the wait is gone. What it checks is the same.

## Cost

A node that is being rebuilt saves and replays the log meanwhile, and replays it again into the copy. If its digests go on differing, the nodes go on auditing them until then. Not measured.
Protocol 7: the message `Copy`, the receipt `Outdated`, the part `Wait`, and `copying` in reports.

## What remains

A node that the log no longer reaches still saves no writes until its copy has arrived ([B102](102-no-store-no-writes.md)). A receiver with little room for log under heavy writes, and no two other members to stand in for it,
may not finish its copy until the writes ease. `status` says so. If it trims its log between the last round and the install, the copy starts again. Neither of these breaks a promise, and neither has a script:
P67 is that a rebuild finishes or `status` says why not, and the node keeps its old store and saves writes meanwhile. It trims then only if it is out of room for log, and the next copy is asked for by itself.

## Attack

**No confirmed write was lost.** On three processes, one backup was killed and the other rebuilt under load. The primary was killed 0 to 30 ms into the install, and in 6 of 15 rounds the receiver too.
None of 349,141 acknowledged writes was missing, and `verify` agreed each time. Where the receiver was killed too, nobody served within 4 s, until the old primary was back: two nodes had then just restarted.
The simulator now has that story, with power cuts at every stage: `writes_that_a_backup_confirms_during_its_rebuild_outlive_the_primary`.

**The fix made some rebuilds endless**, where the receiver has little room for log. Both tests below (cluster, `room::`) were seen to fail first.

- Under load, each copy was older than the receiver's log by the time that it arrived, or even when it was offered. The sender paced itself by its own room, too.
  Now an old first round is taken all the same, and later ones are not paced. After three rounds, or if a later one has no room, the receiver takes no more log until the install,
  provided that two other members that need no copy can save writes. Test: `a_rebuild_ends_under_load_though_the_receiver_cannot_keep_the_log_for_so_long`.
- After `Outdated` the sender waited for its next checkpoint in silence. After 10 s the receiver deleted the whole copy. The sender now says that it is waiting.
  Test: `an_outdated_copy_is_kept_while_the_primarys_next_checkpoint_is_late`.

**`abreast backup` of a node that had just been told to rebuild** failed in 3 of 5 tries on real processes, after 11 s, saying that its data was not confirmed. A copy that begins at the backup's own point
brings no digest of it. The backup now starts again if the store has been replaced, and 10 of 10 succeeded. Test, seen to fail first: `a_backup_is_given_though_the_nodes_new_store_begins_at_its_very_point`.

**Tests that the fix had changed.**

- `half_a_copy_is_deleted_once_its_sender_is_replaced` is as strict: it still fails at its last wait if the receiver does not give up a stream that is no longer wanted.
- A quarter of the simulator's `Corrupt` faults had become `OfferCopy`, which was less strict. They are all back, and `OfferCopy` comes beside half of them, on another machine.
- The search for `ElectLongest` begins at seed 6858 again. It took 25 s on a busy machine.
