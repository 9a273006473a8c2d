# Timing every family of commands beside Redis

**Problem.** Four scripts each timed a part. None had TLS, `WATCH`, HyperLogLogs, bits, geo or bulk requests. Three did not make Redis wait for its replica, and they gave 0.39 for one client's script and 0.41 to 0.82 for a blocking queue.

**Decision.** `abreast bench commands` has all the cases, and one script runs it. [The table](../measurements/figures-of-0.3.md#every-family-of-commands) has the results.

## Making Redis as durable

| what follows its writes | `SET`s a second from one client; from 64 |
| --- | --- |
| nothing | 10,400; 48,600 |
| `WAITAOF 1 1 0` | 2; 2,900, in runs of 120 ms. The last wait of a run stalls for up to a second. |
| **`WAIT 1 0`** | 5,200; 21,900 |

`strace` shows that a replica of Redis 8.8 with `appendfsync always` reads, writes its log, syncs, and only then acknowledges. That acknowledgement still names the old synced offset, which is why `WAITAOF` stalls.
So `WAIT 1` is our durability. The script prints the ratio without any wait too.

**Most of the change in the old figures comes from this, and from PGO, and not from work on queues or scripts.** With 64 producers and 64 workers a queue has 3.3 times Redis's rate, or 1.7 if Redis does not wait.
One client's `INCR` script has 0.70, or 0.45.

## What each change gained

New beside old in the `quick` profile, with one connection and a pipeline of 256, in one run of 0.4 s. Cases that had not changed came out at 0.85 to 1.07.

| change | gain |
| --- | --- |
| `SINTER` and its kin read sets of like size side by side, in the order of their hash | 1.4 times on 100 members, and 2.0 on 100,000 |
| A map that is built whole is written in the order of its fields | 1.2 on 100 members; 0.8 to 1.2 on 100,000 |
| A sorted set's nodes are decoded in place | 1.1 for reads; 0.8 to 1.05 for writes, so none that was shown |
| A long string is copied straight into the reply | 1.02 to 1.07 on 1 MiB, at a tenth less CPU time and half the memory |

`PFADD` and `PFCOUNT` used to unpack all 16,384 registers. That was found by reading, and mended before the first timing, so it has no figure of its own.
`PFADD` now touches one register, and each thread remembers the counts of eight dense values. Storing the count, as Redis does, would make `PFCOUNT` a write.

## The worst cases

Ratios to Redis at 1 × 1, 64 × 1 and 64 × 16, on small keys, in the `quick` profile. Each is one run of 250 ms, old and new in the same minute. Each change touches only its own rows.

| change | command | before | after | CPU µs at 64 × 16 |
| --- | --- | --- | --- | --- |
| Snapshots keep a copy of each shard's counts, and read only the shards that have changed | `SET` and `DBSIZE` | 0.17; 0.55; 0.24 | 0.64; 2.54; 1.19 | 196 to 21 |
| A listing marks empty shards in a bitmap, and passes over them until a writer removes the mark | `SCAN` | 0.29; 0.20; 0.14 | 0.58; 0.99; 1.12 | 409 to 50 |
| | `RANDOMKEY` | 0.35; 0.81; 0.17 | 0.38; 1.10; 0.47 | 87 to 20 |
| | `KEYS` | 0.04; 0.14; 0.13 | 0.25; 0.39; 0.53 | 856 to 189 |

A second run, of 100 ms, gave `DBSIZE` 0.73, 2.37 and 1.55, but 0.23, 1.45 and 0.64 among 100,000 keys, where the first gave 0.66, 3.21 and 1.77.
Its listings were mostly worse: 0.41, 0.23 and 1.13 for `SCAN`; 0.20, 0.73 and 0.52 for `RANDOMKEY`; 0.13, 0.29 and 0.46 for `KEYS`. A checkpoint locks every shard and so removes every mark, which may be why.

A listing took three locks for each shard, about 200 ns. Now every writer reads one bit of 512 bytes as it unlocks a shard. That cost was not measured.
Two simpler options were not built. One list of all keys for each position helps only while nothing is written. One position for all the counts helps only while no key outside database 0 comes or goes.

**The first copy of the counts gave wrong answers on backups,** and passed every test. It watched `Store::change`, which the replayer skipped for a key's second write in a record, such as a count after an expiry entry.
Comparing `DBSIZE` with `KEYS` in one `MULTI`, under writes with deadlines, showed it. Every replayed write now passes through one function of the store.

**`BITOP` is left as it is.** It had 0.25 to 0.36, at up to 650 MB of log a second on each node. No function of the client threads had over 1.1% of the profile.
Closing the gap would take logging the command, and backups could then no longer replay records in any order.

## Wrong guesses

- *Writes to one key are slow because its lock passes between threads.* One connection with a pipeline of 512 had the rate of 16 with 32 each: 64,000 and 59,000 `ZINCRBY`s. The cost is each command's own, and its profile is flat.
- *Decoding nodes is what makes a large sorted set slow.* It is about a fifth of a write. Most of the rest is finding and installing its six or so objects.
- *A `SORT` without `STORE` need only tell its job that it reads* (`1fd71912`). `AT` still took it for a write, so a backup answered without waiting for the position. The new test failed six times in ten.
  Such a request now resolves to the row of `SORT_RO`, so everything goes by one answer.

## What is left

- BullMQ's workers spend 13% of the primary's time spinning for shards. Probably that is because eight queues of about 15 keys each share one of the 4,096 more often than not. The rest of the profile is flat.
- A push is now answered only when the pops that its own thread served are saved. If another thread takes its report first, it is not held.
