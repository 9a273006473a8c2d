# B115: one backup behind a slow link made every election fail, or won it

**Found by** a tester of the core.

**How it showed.** What one backup sent took 1.1 s, and it stayed in the sync set. When the primary was killed, every election failed. At 0.55 s that backup won, and the cluster ended in B112.

**Cause.** The quorum needed its promise, and a candidate gave up after 0.9 s. The others waited for its late report that nobody leads, while it had theirs at once, so it stood first.

**Fix.** With the round trips that B112 measures:

- A backup whose link is slow leaves the sync set, if another's is quick. Then no election needs it.
- The primary may die before that, or lack the coordinator. So a candidate waits two of its longest round trips longer.
- A node waits two of its shortest round trips before it stands. One with only slow links ranks last, and its log is passed over if the rest are a quorum.

**What the attack found** (the author's own, in the simulator and by reading):

- A node whose link had only just slowed had no measure of it yet, won, and its first record then had to be fetched from it: 10 s without writes. Another deposed a sound primary
  on reports that were 2 s old. So an echo that is overdue counts towards the wait too.
- The slow node may have the best log. A handshake takes two round trips or more and had 2 s, so that log could never be fetched. Now each step has 2 s more than the measured round trip,
  and the peer port waits 10 s for a caller that knows the cluster's id and fingerprint. A stream that has yet to open gets three round trips more.

**Tests.** `slow_backup_blocks_election.py`, in two modes. In `defects.rs`, three stories, which fail with `KeepSlowBackup` or `IgnoreDelays`. `a_member_behind_a_slow_link_gets_in` for the handshake.

**Cost.** A slow backup is out of the sync set until 3.6 s after its link is mended. Where round trips take under 0.1 s, elections are timed as before.
One that needs the slow node takes longer: on real nodes 2.8 s at 1.1 s of delay and 4.6 s at 1.9 s, and 10 s at 1.2 s after all nodes were killed.

**Limit.** A node whose round trips take 2 s or more cannot make its first connection, or be sure of any. It then counts as cut off.

## Attack

The tester who [attacked B112](112-primary-behind-slow-link.md#attack) found no bug here, in one run of each case on four real nodes. Except in the last, the link had been bad for about 6 s.

- The primary was killed while one backup had a round trip of 0.42 s, jitter of 0.5 s, 20% loss, or 100 kB a second. That backup never won, and writes stopped for 1.3 s at most.
- With TLS, a backup with a round trip of 0.8 or 1.4 s was restarted. It came back and served reads, at 1.4 s only some. Writes did not stop.
- With TLS and the same round trips, all nodes were killed and started. Writes resumed within a second, since the slow node had left the sync set.
- With TLS, the link was slowed only while all nodes were down, so that the election needed the slow node. Writes resumed after 6 s at a round trip of 0.5 s, 13 s at 1 s,
  and 13 and 22 s at 1.6 s, where it took up to five elections. With 25% loss it took 4 s.
