# Leads about time, streams and scripts

These came from the testers' list, and from rereading the manual's caveats. Those that showed are B502, B523, B524, B546 and B547, and `cmsgpack` is in B522.

| lead | outcome |
| --- | --- |
| `MAXLEN ~ n LIMIT 50` never trims full chunks of 100. | No bug. Redis 7.0 also trims nothing from 300 entries with that limit. |
| With two clocks 0.09 s apart, `XCLAIM … IDLE 5000` leaves an idle time of 4,926 ms. | No bug. The entry is dated by the later clock and aged by the earlier. Otherwise it could be claimed early once the clocks agree. |
| Many appends to a long Lua string take 30 times as long as on 0.3.0. | No bug: Redis takes as long. |
| A 0.3.0 primary's `SCRIPT FLUSH` puts the generation back to 0. | True, by reading. A cached script can then outlive that flush on a later primary, as it does on 0.3.0 and on Redis. The next flush goes past every cached generation. |
| A library in a newly accepted spelling does not run on 0.3.0. | True, by reading. It gets an error there, and nothing is lost. |
| A `reset-clock` that does nothing logs a record. | Mended with B490. |
| Two `FCALL`s in one block may run two versions. | Not since B294, by reading: both read at the block's position, and a change before the commit runs it again. |
| `SCAN` after each `SET` in a script is quadratic. | It showed, and is B548. |
| A user who may not `PING` never renews a blocking pop's patience. | No bug. Every role may. |
| A delivery takes no round trip to check the clock. | Left. After a pause that both of the primary's clocks miss, deliveries are dated early until the next heartbeat. They commit only if no failover came of the pause, so with etcd up the error is under the 2 s that holds for idle times anyway. |
| For 2 s after such a pause, a node may show keys that expired during it. | It is B199: nothing tells the node of the pause until a message comes. |
| `EXEC` may give nil with no real change. | No wrong answer: nothing is written, and nil asks for a retry. |
| `ONCE` forgets a client after ten minutes. | That is its contract. Remembering for ever has no bound. |

What remains of B428, B430 and B481 is not about time or transactions.

## Later leads about requests

| lead | outcome |
| --- | --- |
| A refused `WATCH` is forgiven in another database. | B593 |
| One flush aborts the watcher of an absent key. | B594 |
| Errors replace a key's bytes. | B595 |
| The Python package's `CLIENT KILL`; one node's `AuthenticationError` | B596; B597 |
| A stream differs after `RESTORE`. | No bug. 4,000 random streams each were restored from Redis 7.0, Redis 8 and Valkey, half with numbers near 2^63 and 2^64. No entry or summary of pending entries differed. A counter did only where the source's had overflowed, and was negative. Otherwise `lag` always matched 7.0's, which the later two compute differently, from each other too. |
| Caches keep expired keys while a script reserves every key. | B616 |
| A pop that is paused for the disk has no check for a closed client. | Not so, by reading: a wait for the disk is timed as one for a thread is. Other waits were not, which is B603. |
| A request that is paused for its output keeps its waiting seat. | True, by reading, and mended with B578. No test shows it. |
| A full disk fails all of a queue's waiters. | B626. By reading, overload refuses one waiter in each 3 s, as it would any write. |
| The server's test `an_attempt_at_a_block…` failed twice under load. | The test was wrong. Its nodes have no memory, so they take no write until a value of 64 MiB is checkpointed, and rightly refuse one after 3 s. Beside 40 busy loops on two cores it failed so in 3 of 3 runs. It now sends a block again after that one refusal, and passed 3 of 3 under the same load. |
| Reads behind `BLPOP` are refused for `MAX-DELAY`; a reload takes an expired intermediate. | B638; B639 |
| A script that first writes after three quarters of its CPU time is refused every time. | Left. It is the documented cost of B520: the run as a read counts, and a refused request caches nothing. |
| B119, B251 and B492 | Reread, and nothing new was built. B251 has its proof. B492 needs a longer cursor than the manual promises. What is left of B119 needs readers to merge a record that is half installed. |
