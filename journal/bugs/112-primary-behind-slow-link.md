# B112: a primary behind a slow link served nothing, and never gave way

**Found by** a tester of the core.

**How it showed.** With 0.6 s of delay on the way to the primary, all four nodes refused reads and writes for as long as the delay lasted.
`status` showed a primary and no trouble. A delay of 1.5 s did the same if it was reached in steps.

**Cause.** The lease needs a round trip of under half a second. The backups ask only that answers keep coming, and the leader had no ailment for this.

**Fix.** Every report echoes the receiver's clock, so each node measures all its links, whatever its role (`replication/src/node/links.rs`).
A leaky bucket counts the time for which a lease over a link would have been about to lapse. A node reports whether it has a quick link, or only slow ones.
A leader with only slow ones, and no lease, names a successor that has a quick one, as it does for its other ailments. B115 uses the same measure.
`status` names such a node, and also any leader in office that has had no lease for 0.9 s, whatever the reason.

The rule is relative, since a slow link has two ends and a busy machine slows all of them. "Quick" is a bucket under a quarter full and "slow" is one over half, so links
that share a fault are never one and the other. The measure decides only when there is an election and who is in the sync set. Commit, lease and quorum are unchanged.

`switchover` still needs a lease. Where it could help, the role now moves by itself.

**Tests.** `primary_behind_slow_link_stays.py`, in three modes. The simulator has `Fault::SlowLink`, which a tenth of the seeds leave on one node, and then add other faults to.
In `defects.rs`, `a_primary_behind_a_slow_link_gives_way` fails with `KeepRole`. Three stories show that nothing moves if all links are slow, if a link still allows a lease, or if processes stall in turn or together.

**Attack.** By the author only: 4,000 simulated runs with a second fault (a kill, a power cut, a hung store, a second slow link, no coordinator), and twelve on real nodes under writes. See B115 for what it found.

**Cost.** Up to about 30 bytes in each report (peer protocol 8). Writes stop for 2.5 to 3 s on real nodes before the role has moved.
A round trip of 0.3 s allows a lease, so that primary stays, and every write takes that long.

## Attack

A tester who did not write the fix put the primary of four real nodes behind a link that delays, drops and queues packets, under writes and reads. Most cases ran once, for 25 s. No acknowledged write was lost.

| the primary's link | what happened |
| --- | --- |
| round trip of 0.35 s | it stays, and all reads are served |
| 0.39, 0.42 and 0.45 s; 0.6 s with TLS; three kinds of jitter, of up to 0.6 s | one election, and writes stop for 1 to 2 s |
| 10 to 100 kB a second, which the writes overfill | one election, and writes stop for 0.9 s |
| 2 to 5% of packets lost | it stays, and all reads are served |
| 10 to 30% lost | it nearly always stays, and backups may refuse reads: [B143](143-lossy-primary-stays.md), since mended |

The role stayed at the lowest priority on a machine with three times as much work as cores. It stayed too when every process was stopped at random for up to 0.5 s, even for two thirds of the time.
With stops of up to 0.7 s, for two fifths of the time, it moved once in three of ten runs of 45 s, and in none of four before the fix. Chance can make one node's links look worse than the rest.
That is a cost of the fix, though writes stopped for no longer in those runs than in the others.
