# Driving replication

**Problem.** The state machine does no I/O. Something has to, with few changes of thread between a seal and its acknowledgement,
since on a busy machine each is a wait for a core.

| option | changes of thread, from the sealer to the publish | |
| --- | --- | --- |
| a thread that owns the state machine, with channels to sockets and disks | 8, by count | not built |
| **a lock around it, and a thread for each connection** | 3: shipper, the backup's receiver, shipper | chosen |
| the same, but the sealer writes to the sockets | 2 | not built: compression and a slow socket would come before the primary's own sync |

Each connection's thread runs one future, so it can sync or compress in line and still be cancelled and timed out. The backup's
receiver syncs and confirms by itself, on the same connection.

**Pace.** A fixed wait between seals would slow a lone client. The wait is in proportion to the rate instead, up to 2 ms at
250,000 records a second. It began as 0.75 ms at 200,000, and the figures here were taken with that.
Since then the limit has become 4 ms at 500,000, and the sealer [does send small batches itself](../measurements/commit-path.md).

**Measured** once, with four nodes in one process, writes of 180 bytes straight into the store, and a load average near 100 from other work:

| | |
| --- | --- |
| one writer, to its acknowledgement | median 0.59 ms, p99 3.9 ms |
| the same beside 384,000 writes a second, for 12 s | median 0.97 ms, p99 4.7 ms, longest 24 ms; none refused |
| CPU in those 13 s, all four nodes | sealer 3.3 s, shippers 5.1 s, receivers 10.7 s, control 2.3 s; replay 43.6 s |
| switchover, idle, from the request to the next primary's lease | 21, 13 and 19 ms |
| a primary stops without a word, idle | 575 ms, twice: the lease and its slack |

**What went wrong.**

- The state machine dropped any message older than the last one seen. Confirmations take the quicker connection, so under load they
  could have made pings look old, and cost the lease. Found by reading. Now only reports are numbered.
- The log was first kept only for members heard from in the last 10 s, so a reboot would have cost a whole rebuild. Now every node
  keeps what any member lacks, within a bound.
- That bound first applied to members that were following, too. In a test with a small bound, one 60 MiB record sent two healthy backups to a
  rebuild. Only the disk's room, or 64 GiB, now takes the log from under a member that is there.
- Threads for new streams were started under the lock. On a swamped machine that took up to 0.4 s, and held up heartbeats. Another thread starts them now.
- `verify` gave up on a member whose replay stood still for 10 s, which a 60 MiB record on a swamped machine brought about. It waits 60 s now.
- A switchover waited 0.9 s for its last writes. With the disk swamped by other work, a test saw one end with a write left uncertain
  (not lost). It now waits as long as a sync may take, 2 s.

**Who is wrong, when digests differ?** Backups share their bugs, so their vote against the primary shows nothing, and they stop serving until an
operator decides. But a backup that agrees with the primary shows that commands and replay gave one state, so a third node that differs is rebuilt
without asking. That happens once: while its old store lies in `kept/`, it waits for an operator, so that bad hardware cannot loop.

## What a second reading found

No way to lose a saved write or to show a wrong one while the coordinator keeps its value. Each of these now has a test, except the last.

| problem | now |
| --- | --- |
| A record that took over 10 s to arrive restarted its stream for ever. | Part of a frame counts as progress. |
| A congested primary marked a checkpoint every 0.5 s, for its own time records. If one took longer than that, it refused writes for ever. | It marks none by time while it is congested. |
| A checkpoint was installed unchecked, so rot in the sender's files went to every node rebuilt from it. | The receiver reads every block first. If it refuses, the sender checks its own. |
| Nodes that were all restarted accepted a coordinator restored to an earlier epoch. | A node whose log is of a later epoch halts. An old value of the same epoch still passes. |
| Damage in log kept only for others stopped the primary. | It gives up that log. |
| `verify` gave up on a member at the first 0.9 s of silence, and digests were announced by the thread that waits for the disk to trim. | It waits 3 s, not counting its own stalls, and announcing has its own thread. |

The last was found by way of the test with a 60 MiB record, which had failed once with a member still writing its checkpoint. Its message was not kept, so the cause
is inferred: 36 runs on two crowded cores passed, but with the process stopped for 1.2 s now and then, 2 of 12 failed with "it cannot be reached".

**A rebuild's pace.** With no limit it takes whatever disk and network the primary has. With a fixed one, a large store under heavy writes never finishes,
because the log outgrows its room first. So it keeps to `--rebuild-rate` while it is on course to use under half of that room, and goes at full speed otherwise,
or when the sender has no lease. The default of 64 MiB/s is a guess, about one more backup's worth of log at the target. What it costs the others has not been measured.

**Disks that hang or fill,** before nodes [watched their room](room.md): on real processes, with one node's folder on a file system of its own, once each. Every acknowledged write was there afterwards, and all digests agreed.

| fault | a lone writer's longest gap |
| --- | --- |
| the primary's is frozen for 12 s, four nodes | 3.06 s: it gave way, and rejoined after the thaw |
| a backup's is frozen for 12 s | 0.12 s |
| the primary's fills | 0.11 s: it exited, and rejoined once it had room and was started |
| the primary's is frozen for 6 s, two nodes, with 200 writes of 1 MiB | all of it: 98 writes waited and were saved, 102 got `-TRYAGAIN`, and reads went on |

**The switchover test** assumed that nothing is taken for a failure while it runs, which a stall of the machine makes untrue. It now runs with timeouts of 30 s and the same
assertions. Stopped for 1 to 3 s about every half second, it passed 48 times of 48. That alone was less strict, so it
[also runs with the real timeouts](outside-check.md#tests-that-were-changed-after-failing).
