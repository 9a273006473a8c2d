# The shape of the replication protocol

**Problem.** `failover.md` fixed the rules, but not the messages. They had to survive any loss, delay or reordering, be cheap
on the path of a write, and be small enough to read. `docs/design/failover.md` has the rules as built.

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

## The rules in full

[The manual](../../docs/design/failover.md#the-rules) gives each rule without its corner cases. These are the rules that have some, at format level 9.

5. **A restarted node is not trusted,** since its disk may be old, empty or from another history.
   - It first sets aside any store or log whose epoch id differs from the coordinator's. Data that is too old for that check stays until a copy replaces it, but is not served, matched or counted.
   - It then announces a new incarnation in the coordinator. That gives it the current epoch, and voids what its earlier process confirmed. If that process still runs, it halts.
   - It never resumes as the primary. It is *trusted* once it durably holds the leader's log, as far as that went when they connected.
6. **The sync set follows the nodes' health,** so the cluster survives one failure after another, down to two nodes.
   - A backup stops counting if it is silent, restarted or stuck, has fallen off the end of the log, or is behind a [slow link](../../docs/design/failover.md#when-the-primary-is-replaced).
     It goes on counting while no other backup is *close*: one that has confirmed all that was committed a second ago.
     The primary removes it from the coordinator's sync set once a remaining backup holds every committed record and backs the lease, and those records have another witness.
   - A backup that joins counts only after the coordinator has recorded that. While the outcome of a change is unknown, only the nodes in both sets count.
     A change that was never sent, or that a full etcd has refused, leaves no such doubt.
   - A primary that has been [out of touch](../../docs/design/recovery.md#an-undetected-rollback) changes nothing until it can rule out that it was replaced.

**Rule 7.** Each node uses only its own clock, which keeps counting while the machine is suspended. Rules 7 and 8 need the clocks to run within about 5% of true speed. A worse clock can make a read stale, but cannot lose a write.
A virtual machine's clock misses a pause, but its time of day then steps forward. So before each request and each message, a node checks whether its time of day has gained over 10 ms on its clock, beyond those 5%.
If so, its lease and freshness are void, and only heartbeats sent from then on renew them. Requests wait for that, for as long as the old lease or freshness had left.
A pause does not shorten the time for which a backup's promise does not count, or [a time to live](../../docs/design/time.md#how-it-works).

9. **No needless elections.** The epoch is raised only when a quorum agrees that nobody leads. That is after 900 ms of silence, or as soon as the lease allows if the connection has closed.
   - A leader that answers is replaced only [on its own word](../../docs/design/failover.md#when-the-primary-is-replaced).
   - A node does not count time in which it was itself paused.
   - Failed elections are repeated with backoff, down to one in 5 s, and at once when a member starts.
   - For 2 s after the coordinator has failed to answer a node, that node leaves the election to a fitter one.

They use these fields of the metadata:

| field | meaning |
| --- | --- |
| epoch, leader | a number that rises with each election, and the one member that may lead in that epoch |
| members | each member's name, addresses, zone, region, whether it is a reader, and its *incarnation*, which identifies its latest process |
| sync set | the primary, and the backups that may confirm a write |
| placement | the [zones](../../docs/design/failover.md#zones) that are in force |
| floor | the first record of the last leader that took office. The 64 earlier floors show where the tail of an old log was replaced. |
| epoch ids | a random number for each of the last 64 epochs, and for 1,024 earlier ones in which a leader took office. Every batch and checkpoint carries its epoch's id, which tells this cluster's history from any other. |

[Recovery](../../crates/replication/src/config.rs) lists the remaining fields.

Nodes pass each new value on to each other. A node that is sent one which would end its process reads the coordinator instead, since the sender may have been given the wrong one.

No write waits for the watermark that the primary raises once a second. A backup raises it if it has not moved for 2 s, and so does a node that stops cleanly.
The primary also renews it after 5 s without the coordinator, which may have been put back meanwhile.
