# B159: a backup whose log only trickles in keeps a slow one out of the sync set

**Found by** an attack on the fix for [B158](158-starved-backup-keeps-out-slow-one.md), of which it is the rest.

**How it shows.** `trickling_backup_keeps_out_slow_one.py`: of three nodes, one backup's link takes 0.5 s, and it is outside the sync set. The log's connection to the other slows to 4 kB a second, while its reports still come at once.
A write of 256 KiB was not saved in 15 s, in 3 runs of 3, although the slow backup had it. With the other backup killed, or with no link of 0.5 s, it was saved at once, in one run each.
In a run with writes of 20 kB, none was saved in 20 s, and none was lost. `status` names only the slow backup's link, and nothing about the one that holds the writes up.

**Cause,** by reading. Any progress on the log's stream resets the time for which a backup has been starved (`on_progress` in `replication/src/node/follow.rs`). So it still outruns the slow one (`is_outrun` in `sync_set.rs`), and only it counts for commit.

**Fix.** The primary notes how far the backups without a quick link have confirmed. A sound backup that has not got as far a second later outruns nobody, then and for 10 s more (`judge_paces` in `sync_set.rs`).
That goes by what is saved, so it covers a slow disk behind a quick link too. The 10 s keep the slow backup from leaving after each write. The rules for commit and quorum are unchanged.

**Tests.** The simulator has `Fault::Trickle`. `a_backup_behind_a_slow_link_saves_writes_if_the_log_only_trickles_to_the_others` in `defects.rs` catches `PreferTrailing`, which is the old rule. The script passes.

**Cost.** While the slow backup is in the sync set, an election needs it. The first write after a lull waits a second longer than the slow link takes.

**Attack.** Twelve kills of the primary around a trickling backup lost none of 7,195 writes.
