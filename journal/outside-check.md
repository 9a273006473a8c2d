# Checking histories from outside

**Problem.** Judge a million operations in seconds, on every data type, when each failover leaves
dozens of writes unanswered. `docs/guarantees.md` has the results.

| option | why not, or why |
| --- | --- |
| a general search for a linearization | exponential in the unanswered writes, and says nothing of backups' reads; not tried |
| append-only lists, and a search for cycles | finds every order, but tests one data type; not tried |
| **sort by reported position, and run a model** | chosen: a wrong position shows as a wrong reply, so trusting positions costs nothing |

What has no position is handled by keeping every state that still fits. To keep those few, each block
appends its id to a *trail* key, which settles whether and in what order unanswered blocks took effect,
and an album has at most two unanswered bare writes. No run reached the bound of 20,000 states.

**Is the checker right?** The model agreed with Redis 7.0 on 7,963 operations, through a throwaway proxy
that added positions and dropped connections. A real cluster whose disks were all rolled back by 3 s
failed `Saved`, `Monotonic`, `Fresh`, `OneWriter` and `Linearizable`.

**What the checker got wrong.** None of these changed a seed, a time limit or the workload.

1. *Finding a proxied connection's caller in `/proc/net/tcp`.* With 13,000 sockets on a busy machine,
   links that were not cut stalled for a minute. It now asks the kernel for the one socket. Those stalls
   did expose the store's late expiry.
2. *Random ports.* Two runs drew the same one and mixed their clients, with 7,000 violations to show for
   it. Each node now has a loopback address of its own.
3. *Ordering the primary rebuilt,* which the store rightly refuses. The fault now switches over first.
4. *Calling a key late when a read at the same position touched only other keys.* No client sees an
   expired key that way. Lateness now counts when a command meets the key. This is less than it flagged before.
5. *Judging deadlines by a monotonic clock.* The time of day jumped by 11.6 s during six runs at once, as
   the nodes' logs showed, and keys expired with it. Operations now carry both clocks. The six
   histories pass when given that jump.
6. *Trusting the final `verify`.* A backup whose digest differs rebuilds itself, which would hide it. An
   error in an undamaged node's log now fails the run. Only the last 11 runs had this check.
