# Finding expired keys, and listing keys after deletions

Decision, in force: each shard has an exact index of its deadlines, in hidden objects that are written in the same record as the key.
The primary deletes expired keys from the index alone, without reading them, and moves an idle log's time on only around a deadline.
The price is that a write which sets a deadline takes two to three times the CPU that it did. Other writes do no more work.
Keys that are renewed often [have since been made cheaper](deadline-costs.md), and the sweep does read those.

## The problem

0.1 walked all the keys, 5,000 a second: of 100,000 expired keys among 3 million, 98,000 were left after 10 s. And since it could not tell when the next
key was due, an idle primary logged a record every 10 ms whenever any key had a deadline.

## Options

Only the last was built. The others lost by argument, to the need for 100,000 expiries a second among keys that are mostly on disk.

| option | lost because |
| --- | --- |
| the earliest deadline of each run and block | Keys lie in the order of their hashes, so each expiry reads a block of its own. The engine would have to parse headers. |
| an index that each checkpoint derives, and the log does not carry | Replay never reads, so a backup does not know the deadline that a write replaced. Stale entries pile up until their time, and each needs a read of its key. |
| leaving an entry where it is when a deadline is extended, as timer wheels do | Renewals would cost what they did in 0.1. But each renewed key must then be read when its old entry falls due, and an abandoned session is cold: a disk read for each expiry. |
| one index in the order of time | Every `SET … EX` would take one lock. |
| **an exact index in each shard** | |

An entry names a slot of 128 ms. Exact times would move a rate limiter's entry with every request, and whole seconds would make an idle log tick for a second for each key.

Times to live used to count from the log's time, which now stands still. So `TTL` counts from the cluster clock, and may differ between two reads of one position.
Whether the key exists may not.

## Figures

All are from three nodes on a busy machine, so rates are left out. The table's are from a RAM disk. On a real one, whose files were in the page cache, the first row was
the same among 10 million keys, and the store shrank from 662 to 383 MiB. Nothing larger was tried, and no cold disk.

| | before | after |
| --- | --- | --- |
| 100,000 expiries a second for 15 s among 6 million keys, with 256 MiB, after a restart of all nodes: the most overdue key | | 0.6 s, and 0.8 s across a failover |
| engine lookups for the first 750,000 of those | | 21,000 |
| 750,000 keys with one deadline | | gone in 1.1 s |
| records in an idle second | 100 | 0, and 18 for one expiry |
| `SET … EX` of new keys: the primary's CPU, a backup's, and compressed log | 2.1 µs, 0.8 µs, 17 B | 4.2 µs, 1.7 µs, 26 B |
| `SET … EX` of a million keys that have deadlines | 1.8 µs, 0.6 µs, 12 B | 5.1 µs, 2.4 µs, 26 B |
| `EXPIRE` of a thousand hot keys | 1.7 µs, 0.3 µs, 8 B | 2.0 µs, 0.4 µs, 8 B |

The added CPU is that of writing one or two members, and much of it is cache misses. In medians of four pairs of runs, prefetching the entries' pages
under the lock saved 13% on renewals and cost 9% on new keys, so only renewals do it. Prefetching the index's tail with a pipeline's keys (8c097fa) saved 11% and 2% against
prefetching both, which is hardly more, for a special case in three crates.

A later attempt (33b38c5) prefetches both the old entry's page and the tail with a pipeline's keys, and nothing under the lock. In two pairs, each run at the same time on a busy machine,
the primary's CPU fell by 13% for new keys and by 7% for renewals. A new key with a deadline still takes 1.9 times the CPU of one without, and a profile shows no one place to blame:
the second object costs the client's thread, the log, the checkpoint and compaction about as much as the first. So only a design with fewer objects would make it cheap. Two were weighed, and not built:

| option | why not |
| --- | --- |
| Mark an entry at its first renewal, leave it there, and read the key when the entry falls due | Later renewals are free, but new keys gain nothing, and abandoned sessions cost a disk read each. |
| Have the primary gather entries, and log one object of many keys for each second of deadlines | It is the likely cure. But a new primary has to rebuild the entries that were not yet logged, and a blind deletion has to see every cancellation. |

One thread sweeps, at 400,000 to 800,000 keys a second, and at about 150,000 beside a flood of writes on an overloaded machine. Writers that make short-lived keys
faster than that build up a backlog of expired keys, which no read shows.

**A wrong guess:** that starting each sweep after the last one's deletions was enough to keep tombstones out of its way. A sweep also looks *ahead* for the next deadline, and
renewed sessions leave half an hour of tombstones there. So the MVCC table's tree now lets any scan skip pages that an earlier scan found dead.

## Listing keys

`SCAN` counted deleted keys towards `COUNT`, and looked up every key that it listed. Counts of live keys would let it skip empty shards at once, but replay cannot keep them, since it
does not know whether a write made a key. So the first scan pays for the tombstones, and memoizes each shard that has few keys until the next checkpoint.

| three keys left of a million | before | after |
| --- | --- | --- |
| a whole `SCAN`, before the deletions are checkpointed | over 3,000 steps | 3 steps in 0.3 s, then 1 step in 1 ms |
| `RANDOMKEY`, then | 1.9 to 2.9 s | 1.2 ms |
| `RANDOMKEY`, with the tombstones in the engine | 170 ms | 1.2 ms, after one scan of 130 ms |

The millisecond is a visit to each of the 4,096 shards, which any nearly empty store pays.

## Review

Deadlines that were set, moved and removed across failovers and rollbacks lost no live key, and scans that hopped between nodes found every key once.
The tests noticed each planted bug in the upkeep of the index and in the memos. They missed four in the sweep: one that comes a millisecond early, a rehearsal that raises a bound,
bounds that outlive a change of role, and an index that has to be read from the disk. They also missed two in skipping dead pages. Each now has a test.
