# B144: a backup whose link had just slowed rejoined the sync set, and held up the election

**Found by** the promise check, with the fault `distant_backup`, in one run of two. It is what [B115](115-slow-backup-blocks-elections.md) left.

**How it showed.** The way to one backup took 1.8 s, and the primary was killed 5 s later. No write was taken for 8 s, until the link was mended, and the two sound backups went stale.
Staged, with the kill after 4 s, it took three elections and 9.1 s.

**Cause.** A sudden delay passes for silence, so the backup left the sync set after 1.3 s. But its link counts as slow only once a bucket has filled, and one stall adds little to that.
So it rejoined with its first late message, and stayed for about 3 s more. An election in that time needed its promise.
Why such an election can fail outright was not traced. Probably TCP sends that node's reports in bursts after the change, so that it passes for silent again.

**Fix.** A backup does not join while its last echo is late, if another sound backup has a quick link (`is_welcome` in `replication/src/node/sync_set.rs`). The rules for leaving, commit and quorum are unchanged.

**Tests.** `a_backup_whose_link_has_only_just_slowed_does_not_rejoin_the_sync_set` in `sim/tests/sim/defects.rs`, which also catches `KeepSlowBackup`, and `slow_backup_blocks_election.py sudden`. Both fail without the fix.
The staged case now takes 0.6 s.

**Cost.** After a stall a backup rejoins with its first timely echo, about a heartbeat later.

**What remains.** If the primary dies before the backup has left at all, the election needs that node, as B115 describes. In eight staged trials, with round trips of 0.7 to 1.8 s, that took up to 5.4 s.

## Attack

Could the rule keep out a backup that is needed? In 17 runs on three nodes, one backup was dropped from the sync set, and came back behind a link that took 0 to 1.4 s or stalled for up to 0.7 s in every 1.2.
Then the other was killed, paused, restarted, denied its log, or left alone. No confirmed write was lost.

When the other was killed, paused or restarted, writes waited 0.7 s at most, or 1.4 s while messages that had been delayed so long were still under way.
When it was denied its log and the link took 0.44 s or more, they did not resume in 30 s. That is [B158](158-starved-backup-keeps-out-slow-one.md), which showed without this fix too, and is mended.
