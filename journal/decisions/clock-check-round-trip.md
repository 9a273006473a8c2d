# The round trip before a write with a time to live

**Decision: the check of the clock stays before the write is logged, because no way was found to overlap it with the commit and keep the promises of [docs/design/time.md](../../docs/design/time.md). It now wakes three threads instead of five, which makes it about a third shorter.**

**Problem.** One client that does not pipeline waited 400 µs for a write on `tmpfs`, and 700 to 850 µs if the write set a time to live. Locks, sessions and rate limiters set one on nearly every write.

## Why it cannot overlap the commit

Suppose that the primary logs a deadline by its own clock, and asks a peer for the time meanwhile. Compare two scenes, in which a lock of 3 s is logged with the same deadline.

- *A pause.* The primary's machine stands still for 0.6 s, and both its clocks miss that. The request is sent as it resumes. The deadline is 0.6 s early, which is [B205](../bugs/205-unseen-pause-ends-keys-early.md).
- *A slow link.* There is no pause. The request comes at once, one backup confirms it, and the client is answered. The record reaches the other backup 0.6 s late. The deadline is right.

That other backup gets the same bytes at the same time in both. Now the primary dies, and that backup succeeds it. It must keep the record, which may have been acknowledged.
If it keeps the deadline too, the lock ends 0.6 s early in the first scene. If it puts it off, the lock lasts 0.6 s too long in the second. The limits are 0.25 s early, and 0.1 s and 5% late.

None of these options was built. Each lost by argument.

| option | what it breaks |
| --- | --- |
| Hold only the reply until the check has come, and log a later deadline if the check fails. | The primary may die between the two records. The key then ends early, and a retry under `ONCE` gets the saved `OK`, so somebody does hold the short lock. The correction would also have to follow `RENAME` and `COPY`. |
| Answer `-UNCERTAIN` if the check fails. | The same, with no failover needed. |
| A backup refuses a record that is over 0.1 s old by its own clock. | No key ends early. But the primary cannot know that every backup refused it, and later writes have built on it. So each hiccup of 0.1 s needs a new epoch, and fails writes that have no deadline. |
| Trust a recent check, or the lease. | The pause can begin just after it, and the primary measures "recent" by the clocks that missed the pause. |
| Take any heartbeat that is read after the request. | It may have lain in the socket since before the pause. This is the clock tests' mutation `NoRoundTrip`. |
| Skip the check for long times to live, and pad them. | `TTL` would show more than was set, and no padding is enough while etcd is down, since no election then bounds the pause. |

**What might work.** Each backup would save how late it got each record, and a successor would ask the others before it serves the keys in doubt. That changes the log's format, the election and what a backup may show,
and it has no answer when the backup that confirmed is down as well. Or the promise could be weakened to "no key ends over 0.25 s early, *unless the primary's machine was paused*". That is a decision about the product.

A client that has a good clock can avoid the round trip today, with `PXAT` or `PEXPIREAT`.

## Making it shorter

A check woke the primary's sending thread, the backup's receiving and sending threads, the primary's receiving thread and the client's thread. Now an idle control connection [lends its sender out](../../crates/cluster/src/peers/clock_checks.rs), as a log's stream does, so neither sending thread wakes.

The table has one client's median latency in µs, for `SET` and `SET … EX`. Each figure is the median of nine runs of 1,000 requests, taken in turn on eight cores, with the `quick` profile and data in `tmpfs`.
The other cores were overloaded, and single runs were up to 30% lower or 70% higher.

| | commit | two nodes | the check | four nodes | the check |
| --- | --- | --- | --- | --- | --- |
| before | | 343; 671 | 328 | 407; 735 | 328 |
| **sent on the spot** | `4b2af7d6` | 351; 575 | 224 | 359; 567 | 208 |
| and only the nearest peer is asked for the first 2 ms | `eb1afc3a` | 343; 575 | 232 | 399; 583 | 184 |

An earlier sitting of five runs gave 288 and 184 for the first two rows on two nodes, and 272 and 256 on four. So the gain on four nodes is uncertain.
Asking only the nearest peer was dropped. Its gain is within the noise, it needs a timer, and a stalled peer costs each request 2 ms.

**A wrong guess:** that this would also make pipelined writes cheaper. The control threads took about 0.4 µs of each write on both nodes, in pipelines of 128. The ratios in [deadline-costs.md](deadline-costs.md) did not move.
