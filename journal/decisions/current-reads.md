# Current reads ask the primary with the ping that already exists

**Problem.** With stock clients behind two web servers, 9% of page loads missed the user's own comment. A `GET` on a backup straight after a `SET` was stale in 34 to 70% of tries, and `WAIT 3` took 48 ms.
Positions cure that, but every call has to be rewritten.

**Decision, in force.** A current read waits for the answer to a ping that left after it came, and then until the committed position in that answer is readable.
The ping and its answer are those of freshness. The only new thing is that a backup sends one [when reads wait](../../crates/replication/src/node/current.rs).

| option | why or why not |
| --- | --- |
| the primary acknowledges a write only once every backup shows it | Reads would cost nothing. But the slowest backup would set every write's time, and a frozen one would stop writes for a lease. |
| a backup that holds the whole log answers without asking | It cannot know that: a write commits on any one backup. |
| wait for the next heartbeat | No new code in the protocol, and 25 to 75 ms a read. |
| a message of its own | It would need a format level, so there would be no current reads until `finish-upgrade`. |
| **a ping that confirms no clock** | Chosen. The last release answers it as a late heartbeat, so it works in a mixed cluster. |

A question and its answer skip the state machine's general step, and the answer does not bind the backup. Otherwise each would cost a report's worth of work under the driver's lock, and a failover would begin up to 50 ms later.

**Why it is linearizable, and not only "read your writes".** A backup shows only what is committed, and a primary publishes a commit before it tells anybody. So whatever any read has shown is at or below the position in every later answer.
A new primary answers nothing until it has a lease, by when it has committed all that it inherited.

**The wait has no limit of its own.** A backup that is still fresh 2 s after a read came is current for it, and one that is not refuses every read. A separate timeout and error were planned, and turned out to be needless.

**Where a read waits.** `Output::Fresh` has the right meaning already, but comes only with a tick of 10 ms, since replay cannot take the driver's lock. So the answers go to [a list beside the service](../../crates/cluster/src/backup/current.rs), which replay advances.
A read could instead wait for the answer and then for its position, as `AT` does. That wakes it twice, and under load it must remember its own answer, or it chases the newest for ever.

**Caches.** Nothing can make a client's own cache current without asking. So any read or `PING` is a barrier: it waits until the thread that sends invalidations has passed its position.

**`WAIT`.** The primary heard what a backup had replayed only with a heartbeat. Now a waiting client has the backups report each step for 100 ms. Reporting always would add a message for each batch and backup to every workload.
Asking for one position at a time would add one for each `WAIT`. Until the cluster is at level 9, `WAIT` goes by the heartbeats.

## Numbers

Four nodes and the client on two cores of a busy machine, one request at a time, the `quick` profile, one run. Medians and 99th percentiles, in ms, with the data on a disk.

| | before | after |
| --- | --- | --- |
| `GET` on a backup, straight after a write | 0.07, 0.31; stale in 282 of 400 | fresh: 0.11, 0.97; stale in 237. Current: 0.34, 2.1; none stale |
| `WAIT 3` | 48.5, 63 | 0.46, 3.3 |
| `WAITAOF 1 3` | 1.16, 10.8 | 0.18, 1.9 |

## Checks

The simulator sends every read as a current one too, in 1,000 seeds of their own, so that no other seed has moved. It notices both an answer from a primary without a lease, and one that was already on its way when the read came.
`abreast-check --current-reads` holds half of its connections to linearizability on every node.

The first simulated reads took two round trips: a question that leaves at the very reading of the clock at which the read came does not count for it. A real clock has moved on by then, and the simulator now lets a microsecond pass.
