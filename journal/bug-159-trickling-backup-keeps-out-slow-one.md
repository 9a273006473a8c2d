# B159 (open): a backup whose log only trickles in keeps a slow one out of the sync set

**Found by** an attack on the fix for [B158](bug-158-starved-backup-keeps-out-slow-one.md), of which it is the rest.

**How it shows.** `trickling_backup_keeps_out_slow_one.py`: of three nodes, one backup's link takes 0.5 s, and it is outside the sync set. The log's connection to the other slows to 4 kB a second, while its reports still come at once.
A write of 256 KiB was not saved in 15 s, in 3 runs of 3, although the slow backup had it. With the other backup killed, or with no link of 0.5 s, it was saved at once, in one run each.
In a run with writes of 20 kB, none was saved in 20 s, and none was lost. `status` names only the slow backup's link, and nothing about the one that holds the writes up.

**Cause,** by reading. Any progress on the log's stream resets the time for which a backup has been starved (`on_progress` in `replication/src/node/follow.rs`). So it still outruns the slow one (`is_outrun` in `sync_set.rs`), and only it counts for commit.

**Not mended, and no fix was tried,** since it was found at the very end. A backup might outrun another only if it has not been behind that one's durable position for seconds on end.
Until then, stop the backup whose `DURABLE` lags in `status`.
