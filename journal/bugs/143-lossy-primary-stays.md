# B143: a primary that loses many packets keeps its role

**Found by** a tester of the core, and repeated by an attack on the fix for B112.

**How it shows.** `lossy_primary_stays.py`: a quarter of the primary's packets to its peers are lost. It stays, and the three sound backups refuse 2 to 13% of their reads as stale, against none without the loss. It is a matter of chance, and did not show in one run of eight.
In other runs single backups refused 5% at a loss of 10%, 15% at 20%, and up to half at 25%. Writes went on, with gaps of up to 2 s. No answer was wrong. `status` names no trouble.

**Cause,** by reading. TCP backs off on each connection by itself, so now one backup's reports or log stand still for seconds, and now another's. One backup is enough for the lease and for commit.
A leader gives way only if it has no lease and no quick link (`nearer_node` in `progress.rs`), or if all its followers starve at once. One stall counts for only 0.5 s towards a slow link.
With 20% lost in both directions the role did move.

**Fix.** Long stalls alone would move the role on a busy machine too. So each backup reports two comparisons (`replication/src/node/reception.rs`).
Its link to the leader is *patchy* if it has lately stood still for a second, and four times as long as its worst link to another backup. That rules out its own link, and loss that is everywhere.
It is *neglected* if it has also been a second stale, with nothing to save or replay, while another backup was fresh. That rules out a leader whose process stalls.
A leader with most backups patchy, at least two, and one neglected, has the ailment `Packets`. It gives way as for the others, an election passes over its log if it can, and `status` names it.
If the next leader is found so within ten minutes it stays, since it may be the role's own traffic that overfills the link. Commit, lease and quorum are unchanged.

The kernel's count of retransmissions was not used. It does not say whether anybody is harmed, and sees nothing behind a proxy.

**Tests.** The simulator has `Fault::LosePackets`, with TCP's backoff on each connection. In `defects.rs`, `a_primary_that_loses_packets_gives_way` fails with `KeepRole`.
Three stories show that the primary is not blamed if the loss is everywhere or at backups, or if it is only busy, and that the role does not go round.
On real nodes and a very busy machine, with a quarter lost, the role moved in all of 24 runs: after 3 to 6 s in 23, and after 13 s in one. No read was refused afterwards.
In one run each it moved after 27 s at 10%, and stayed for 40 s at 5% and at 15%. None of those three had a read refused.
In seven runs of 90 s with 15 to 25% lost by every node, or by one or two backups, no primary was blamed. Where every node lost that much there were elections all the same, since stalls of 0.9 s pass for silence, as there are without the fix.
Chance can still make one node's links look worse: in 160 simulated runs of two minutes with loss everywhere, a primary was blamed in one. The pause of ten minutes bounds that.

**Cost.** One failover, and a byte in each report. With two nodes there is nothing to compare, and no better place for the role. A second lossy primary within ten minutes needs a `switchover`.

**Attack.** The role stayed with saturated links, and with one or two bad backups. Twelve kills under 25% loss lost none of 2,814 writes.
The tester found [B174](174-reports-changed-under-one-version.md) and [B175](175-pauses-blamed-on-packets.md).
