# A leader that does not serve is replaced, whatever the cause

[B351](../bugs/351-primary-cut-from-other-zone.md) and [B352](../bugs/352-jumping-backup-elected.md) were two more entries missing from a list: a leader gave way only for a fault that it could name.
[The manual](../../docs/design/failover.md#when-the-primary-is-replaced) has the rule that now stands behind that list, and `node/lapse.rs` all of its code.

## Options

The first three were rejected by reasoning, and not built.

| option | why not |
| --- | --- |
| The leader steps down after seconds without a lease. | With its backups away it would then need an election, and so etcd, where today it simply goes on. |
| It names a successor, as for its other faults. | It can name only a node that it hears. In B351 that is its one neighbour, which may be unfit or cut off from etcd. Nor can it see whether the others are a quorum. |
| Backups count as leaderless once their leader has not vouched for a while. | One backup's bad link would then speak against the leader. Searches and `accept-loss` also go by that flag. |
| **The leader says that it has lapsed, and a node that could serve stands.** | Chosen. Each node judges only what it can see for itself. |

Fencing is untouched: the rule only decides when the epoch is raised, and the backups stay bound until then.

## Details that matter

- A lease must last 0.5 s to count. With a racing clock one comes now and then, and is void a moment later.
- The candidate's 2 s count only while its process runs. Backups that wake from a pause read old reports of a lapse, and must give the primary time to get its lease back.
- A node that is still catching up with the leader neither stands nor counts as a backer. Otherwise a long first copy would pass the role round.
- 2 s and 2 s make the rule later than the 3 s of a handover for a jumping clock, which answers its last writes.
- The named reasons stay. They act sooner, tell the operator what to mend, and most of them strike a leader that still has its lease.
  "Has a lease and commits nothing" was not made a lapse: one huge record on a slow link looks the same, and would never get through.

## The check

`crates/sim/tests/sim/lasting.rs` leaves each single fault on each machine of six layouts, four of them with zones: 20 faults of the machine, and every cut between it and any set of the others, in either direction and both.
That is 991 runs. Writes must be steady within 11 s, and again after a switchover to the faulty machine. With `KeepLapsedLeader` it fails. Packet loss is not among these faults, and has its own stories.

Reports gained `lapsed` and `shaky`, which 0.3.0 ignores. So the rule works once the leader and its neighbours are upgraded.
Four real nodes in two zones were taken from 0.3.0 to this build and back, one at a time. At each step the role went to every node, and twice there was a recovery and a cut. No write was lost.
