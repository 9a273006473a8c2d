# Who is primary

**Partly in force.** [The fault model](fault-model.md) has tightened these rules, and holds wherever the two differ. Leases have become [briefer](brief-leases.md).

**Problem.** A write is saved on the primary and *any one* of three backups. So the newest saved write may be on one survivor only, and that survivor may come back with an old disk.

| option | why not, or why |
| --- | --- |
| Sentinel-style promotion | Valkey 8.0.1, frozen for 5 s and resumed, lost about 41,000 acknowledged writes in each of two trials; 8 with `min-replicas-to-write`; none when every client called `WAITAOF` |
| the data through Raft or etcd | a majority of four is three syncs, not two; a three-node etcd 3.4 took 21,000 puts/s from our client; Raft trusts a restarted disk |
| fixed quorums, 2 to write and 3 to elect | safe, but after one node is gone for good the next failure stops it, and membership is then our own consensus |
| a lease in etcd as the fence | safety would rest on clocks, and an etcd outage would stop writes |
| **epoch and sync set in etcd, fenced by the backups** | chosen: etcd is needed only for changes (a compare-and-swap took 1.9 ms, p99 3.5 ms), and the cluster can shrink to two nodes. Kafka's in-sync set and Patroni's quorum mode are the precedents |

**Checked.** The first draft of [the rules](../../docs/design/failover.md#the-rules) that keep writes safe, in an exhaustive model whose steps are whole messages, with restarts on any shorter log, one such loss at a time.
No two histories are acknowledged in 273 million states (4 nodes, 3 epochs, 1 write, 1 restart), 57 million (4, 2, 2, 2) or 34 million (3, 3, 2, 2), each with one resize of the sync set.
Each of these loses a saved write, and each looks reasonable:

1. counting a restarted node's promise like any other
2. electing the longest log
3. electing with two of the sync set missing
4. reading the promise from disk after a restart
5. trusting a restarted node once it reaches the *committed* position
6. counting a confirmation from outside the sync set
7. shrinking the sync set before a remaining backup holds all that is committed
8. counting a leaving backup while the swap is under way
9. leading without holding the best log, as a winner that restarts on an old disk would

**What the first draft got wrong,** found by review and not by the model, which had assumed it away. It let the node with the best log lead, though that node
may have restarted, filled its disk or have hours of replay left. It let a new primary vouch for freshness before its first record committed. It did not say
that the primary's "end of log" includes records shipped but not yet synced.

**Not checked.** Liveness, leases, freshness, checkpoint transfer, changes of membership, syncs that finish late.

**Clients**, from their source and against a mock. redis-rs needs `ROLE` to answer `sentinel`, hence the separate Sentinel port. redis-py, ioredis and node-redis resend a write when the
connection closes, which applied one `INCR` twice, so answer `-UNCERTAIN` whenever a reply is still possible. ioredis and Lettuce do not reconnect on `-READONLY`, so a demoted node answers what
is in flight and then closes its data connections. Clients believe the first Sentinel answer: an isolated node must not name itself, and `HELLO`, `SENTINEL` and `SUBSCRIBE` must work while loading or stale.
Most open with `HELLO 3`.
