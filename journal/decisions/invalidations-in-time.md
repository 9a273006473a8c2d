# Nothing holds an invalidation up but its own position

**Rule.** A tracked client hears of each write in time, or is told to drop everything. [B301](../bugs/301-cache-misses-own-write.md) to [B304](../bugs/304-slow-listeners-delay-invalidations.md) were four places where an invalidation waited for something else, with no bound.

| it waited for | now |
| --- | --- |
| another thread, which had taken its write's report from the node's one list | A thread that answers clients keeps its own reports, and acts on them before it replies. |
| an earlier push in the mailbox, with a later position | Invalidations lie in the order of their positions, apart from messages. |
| a later write to the same key, which another thread noted first. A key is invalidated only once. | A tracked client's held reply waits for the last position in its mailbox, and the invalidations leave with it. |
| 64 KiB of unsent replies, which later replies did not wait for | A client's own invalidations get as much room as its replies. |
| a reply that waits for a commit that never comes | "Everything" from a stale node is sent ahead of held replies, and again behind them. |
| the key feed, which woke connections when their position became readable | The worker's own list of positions does that, as for held replies. |
| `BCAST` listeners, on that same feed | They have a feed of their own. |
| a feed that falls behind, for any reason | At 1 s it invalidates everything, and skips to the readable position. |

The first, second and seventh were in the testers' notes. The others were found by reading, while mending those.

## Rejected

These were compared by argument.

- *Send any invalidation at once behind a write's reply.* A client that reads the key again on another connection would get the old value, and the manual promises the new one.
- *Have the writer look its own keys up in the table.* A script's and a flush's keys are known only to the commit. Keeping the report with the thread also keeps a push's waiters with it.
- *Replace a full mailbox by "everything", and never wait.* One large `MSET` would then empty the caches of listeners that are keeping up.
- *One feed with a bound on its lag.* Clients without `BCAST` would still wait a second for slow listeners, and lose their caches each time.

## Cost

- A tracked client's write may be answered one commit later, if a key that it has cached is written just after.
- One more thread, which sleeps unless a client has `BCAST`. With such a client, two threads read the log.
- Every data command loads one more atomic flag, and looks in a thread-local slot. The effect on speed was not measured.
- No format or protocol has changed.

## What is left

An invalidation does not leave while its own connection's request runs on a thread of its own, or reads the disk. [B467](../bugs/467-slow-request-holds-invalidations.md) bounds most of that.
