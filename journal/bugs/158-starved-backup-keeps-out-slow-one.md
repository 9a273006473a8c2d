# B158: a backup that got no log kept a slow one out of the sync set

**Found by** an attack on the fix for [B144](144-slowed-backup-rejoins.md). The fix for [B115](115-slow-backup-blocks-elections.md) caused it.

**How it showed.** Of three nodes, one backup had a round trip of 0.44 s, and was outside the sync set. The log stopped reaching the other, though its reports still came.
No write was committed in 30 s, although the slow backup had them all. With B144's rule taken out, the gap was 28.5 s. No write was lost.

**Cause.** A slow backup was passed over for any sound one with a quick link, even one that reported that it got nothing.

**Fix.** A backup that is starved outruns nobody (`is_outrun` in `replication/src/node/sync_set.rs`). The rules for commit and quorum are unchanged.

**Tests.** `a_backup_behind_a_slow_link_saves_writes_if_the_other_gets_no_log` in `sim/tests/sim/defects.rs` catches `PreferStarved`, which is the old rule.
`starved_backup_keeps_out_slow_one.py` fails without the fix. With it, writes wait 3.1 s, which is how long a backup takes to call itself starved.

**Cost.** While the slow backup is in the sync set, an election needs it.

**What it left.** A backup whose log still trickles in is not starved, so writes went at its pace: [B159](159-trickling-backup-keeps-out-slow-one.md).

## Attack

A tester ran three real nodes under four writers, with one backup's link 0.5 s slow. In one run the other's log was stopped four times, and then the primary was killed. In another it was stopped once, and the primary lost its disk.
The slow backup joined at each stop, writes waited 3.1 s at most until the kill, and none of 1,605 acknowledged writes was lost. After the kill, the two that were left had only the slow link between them, and took no write in the 10 s until it was mended.
With the log slowed to 4 kB a second instead of stopped, no write was saved in 20 s. That is B159.
