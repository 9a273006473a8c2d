# The shape of the replication protocol

**Problem.** `failover.md` fixed the rules, but not the messages. They had to survive any loss, delay or reordering, be cheap
on the path of a write, and be small enough to read. `docs/failover.md` has the rules as built.

| option | why not, or why |
| --- | --- |
| a request and a reply for each step (pre-vote, promise, release, status) | each needs its own timer, retry and test for staleness |
| the primary pushes heartbeats | a primary that can send but not hear keeps its backups bound for ever, with no lease of its own |
| **every node repeats one report to every other; backups ping and the primary answers** | chosen: the report is the pre-vote, the promise, the release of the lease and the status. One ping and its answer carry the lease, freshness and proof that the link works both ways. With four nodes that is 240 reports a second |

Inputs only note facts, and one function then does whatever the facts call for, so a lost message costs one heartbeat. Appends,
syncs, confirmations and commits skip that function. None of these was built twice and measured: the choice was by argument.

**Where this departs from the design.**

- *A start is a swap.* The design only read the epoch. Writing an incarnation gives "the later process counts" and "reconnecting
  voids confirmations" one mechanism, and records the client address. The value carries its own version, so peers pass it on.
- *A rebuilding node need not leave the sync set first.* In a cluster of two it could not. Instead it gives up nothing: it keeps
  its log unless the checkpoint covers all that is committed in it. With a third node it is dropped anyway, as unhealthy.
- *A node whose digest differs stays in the sync set.* Its log has checksums and is as good as any. It serves no reads, never leads and gives no checkpoint.
- *The first sync set is the first member alone,* so that it is sure to be the first primary and the others may come later. Nothing commits until a second has joined.
- *"Two disks known to be lost"* needed a way to know. The coordinator keeps the floor, a record that every node of the sync set has had.
- *A promise reports the durable end* and waits for no sync: only what was durable was ever confirmed.
- *Any node may add a member.* That does not touch the sync set, and a last survivor has to be able to get itself a backup.
- *A stuck primary gives way by naming a successor in the coordinator,* and does not just step down. With the coordinator away it can then go on when its disk does.
- *Acknowledging needs the lease too.* See `simulator.md`. The clock can only hold an acknowledgement back, never allow one.

**Times,** simulated, 20 clusters for each fault, with network delays up to 1 ms and syncs up to 5 ms, to the first write acknowledged, in steps of 10 ms.
They show what the timeouts allow, not what real machines do.

| fault | ms |
| --- | --- |
| kill | 570 to 920; the slow ones are those in which a message still on its way took back the only hint |
| freeze, power cut, partition either way or both | 890 to 950 |
| stuck disk | 3,030 to 3,070 |
| switchover | 40 to 90 |

**A wrong guess.** The first version dropped any message that a later one had overtaken. The real driver returns confirmations on the log's own
connection, where under load they would keep overtaking pings. Found by reading the driver. Only reports and requests for a stream are ordered now.
