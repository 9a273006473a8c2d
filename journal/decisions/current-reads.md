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

## What they cost under load

The default stays `fresh` until the main job has been run with both at full size. Two cores cannot show that cost, since most of it is for each question and each wake, and not for each read.

**A question** costs the backup about 18 µs and the primary 14, mostly in the kernel's sending and waking, with 12,000 a second from one client. Three backups that asked without a break would take about a core.
So a backup rests between two questions for half as long as answers have lately waited for replay, and for 1 ms at most. A fixed gap would have capped clients that wait for each reply at 1,000 reads a second each.
In a model with 5 ms of replay, that leaves under a sixth of the questions. On real nodes it changed nothing at 5,000 writes a second, where the generator's own ticks already allow only about 1,000. It has not been measured at a load where it matters.

**The wait.** At first a group's keys were fetched, then it waited, and by then they had left the CPU's caches. Now a connection that was reading waits before its requests are parsed, and leaves later ones in the socket meanwhile.
The guess that cold keys were also looked up twice was wrong: the count of lookups is the same.

| a backup's client threads, µs for a write's 5.7 reads | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| fresh reads | 86 | 83 | 87 |
| current, waiting after the plan | 106 | 103 | 106 |
| current, waiting before it | 98 | 96 | 99 |

Those are release builds, three clusters at once on two cores of a busy machine, at 1,500 writes a second on a store beyond memory. In all, current reads cost that setup 11 to 14% more CPU, most of it for the questions.
Three earlier runs with the `quick` profile, at a load that those cores could not carry, showed no order at all.

## Checks

The simulator sends every read as a current one too, in 1,000 seeds of their own, so that no other seed has moved. It notices both an answer from a primary without a lease, and one that was already on its way when the read came.
`abreast-check --current-reads` holds half of its connections to linearizability on every node.

One test met a stale read: after a reload of the users, `CLIENT READS` said `current` up to 0.1 s before the connection's reads were. It now puts in force what it says.

The first simulated reads took two round trips: a question that leaves at the very reading of the clock at which the read came does not count for it. A real clock has moved on by then, and the simulator now lets a microsecond pass.
