# The review's leads about failover

What became of each lead about failover and outages in the review of 0.3.0. The runs were on four shared cores, once each.

| lead | outcome |
| --- | --- |
| With zones a, a, b, 25% loss towards b gave gaps of up to 23 s. | No bug. Every write has to reach b, and TCP doubles its wait with each loss, so no other primary would do better. In 60 s of that loss the longest gap was 4.6 s, with no election. With a third zone it was 0.1 s. |
| `peer.counts` may be stale for a tick when the placement changes. | Real in the simulator, where it lost a write. [Mended](../decisions/close-backups.md#a-stale-count). |
| Both backups can be told to rebuild at once. | It loses nothing, and is needed when both are wrong. Each keeps its store until the copy has arrived. With both rebuilding, the primary was killed and its folder emptied. It came back from their logs, and after `trust` of a backup that one had all 401 keys. Their logs were untrimmed in that run. |
| A primary with a slow disk stayed for over 20 s on starved CPUs. | Not run again. The guess was that the backups' waits for a CPU passed for slow syncs, which [B276](../bugs/276-busy-cpu-taken-for-slow-disk.md)'s fix leaves out. The probe of a successor's disk still goes by the clock. |
| 140 writes got `NOREPLICAS` while the backups' disks were slow. | Not run again. It happened once, at a load of 420. |
| Elections and searches fail at about 230,000 epochs. | Not tried. It is what [B241](../bugs/241-far-more-epochs-stop-elections.md) left. |
| With saturated disks, writes had gaps of 14 s. | Not run again. [B418](../bugs/418-lagging-last-backup.md) closed the gate in just that way, and may be its cause. |

## The testers' leads about the core, failover and zones

| lead | outcome |
| --- | --- |
| `Trail::is_close` flickers. | [B542](../bugs/542-close-backup-flickers.md). |
| `ask` stays with a nominee that is never close. | [B543](../bugs/543-switchover-stays-with-laggard.md). |
| The lag of a backup that is over 6.4 s behind keeps rising. | [B544](../bugs/544-lag-rises-while-catching-up.md). |
| A removed or superseded node that cannot reach etcd does not halt. | No wrong answer, by reading only. Its peers ignore its messages, so it gets no lease and is stale within 2 s. It halts once it reads etcd. |
| A full backup goes on leaving the log to a stalled one. | By reading only, `should_leave_log_to_others` already passes over stalled members. `allowance` was not looked into. |
| A frozen zone takes two elections. | [B631](../bugs/631-frozen-zone-takes-two-elections.md). |
| `member remove` of a zone's dead last member fails. | [B630](../bugs/630-dead-zone-cannot-be-removed.md). |
| Nodes blame another process, though none has started. | [B632](../bugs/632-other-process-wrongly-blamed.md). |
| `adopt` trusts configs from socket buffers. | [B633](../bugs/633-old-news-vouches-for-value.md). |
| `has_gone_back` misses the same version with a lower epoch. | Mended with B591. |
| A frozen 0.3.0 node vouches for an old value. | Real: B591's script lost writes with that node on 0.3.0. It passes now. A node of 0.3.0 may still elect itself. |
| A snapshot from before the first election is believed. | By reading, only while every member with data is away. That is the state of a new cluster, which must start without all of its members. |
| Elections fail at about 230,000 epochs. | Not tried. By reading it remains only for the first election after a recovery, and for the search of a damaged log. |
| A primary with a slow disk stays; an MTU hole; distant medians and relays | Not tried again. |
