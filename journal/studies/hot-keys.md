# Hot keys and large writes on the primary

*What came of it:* [large writes among hot keys](../decisions/large-writes-among-hot-keys.md), [hot locks](../decisions/hot-locks.md), [a cheaper sorted set](../decisions/cheap-sorted-sets.md).

**Large writes collapse the primary through a convoy, and splitting them cures it:** acks' p99 fell from 208 to 1,595 ms to about 21.
**One album's ceiling rose by 44%** when transactions took their positions first and their hot commands ran in batches.
The next limit is not a lock. It is one sorted set's `ZADD`, and then the cost of every write. **Bursts of 750,000 a second remain out of reach on one machine.**

**(m)** is measured and **(e)** estimated. Four nodes and `bench load` had a 32-core EPYC, with eight client threads unless said, data in `tmpfs`, and release builds with 16 codegen units and no PGO.
Runs last 4 s for ceilings and 6 s otherwise, so they say nothing of minute nine. "Old" is `9608effa`. Figures with semicolons are three runs, made in turn. Hosts differ by a third or more, so compare only within a table.

| load | options; [a patch](../patches/hot-keys/1-generator.patch) adds the last three and `--viral-share` |
| --- | --- |
| large | `--rate 300000 --huge-share 0.0002`: 90 imports and deletions a second |
| hot | `--viral-share 0.6` |
| one album | `--viral-share 1 --reads-per-write 0` |
| crossing | `--workload zipf --crossing-share 0.2 --chart-share 0.35 --wide-share 0.01` |

## 1. Causes

These come from counters in the locks, one run each (m). Shards were matched to keys by their rates.

### Large writes: a convoy

Only five of the eight threads were busy. Three things keep them idle.

1. An import on the viral album always loses its optimistic run. It then reserves the album for the whole of its second, 13 ms. Reservations stood for 32% of the time.
2. Every large write locks about 30% of all shards for 2.5 ms, to validate, encode and install. That is 23% of the time, and two small writes in three meet one of those shards.
3. **A small write that has waited for 10 ms takes a slow thread.** There it loses its own optimistic run, and reserves the album in its turn, which sends more after it.
   There were 600 slow attempts a second for 90 large writes, each lasting 56 ms, and 535 reservations a second.

Cold writes do queue behind hot ones, **on their connections:** each comes to a viral write within about five requests, and backs off there. Sixteen threads did not help (one run, on a busy host).

### A hot album: nested locks around dear commands

| key, at 60% | held for, µs | share of the time: writers + readers |
| --- | --- | --- |
| the set of likes | 5.9 | 61% + 10% |
| the sorted set of comments | 10.4 | 53% + 21% |
| the counters | 2.1 | 36% + 2% |

A collection's lock covers its own command, the wait for the counters, their command, the reply, the sequencer and both installs. Threads spin for 2.3 of their 7.6 cores, and serve no other connection meanwhile.
0.9 of that is readers: a hot key's newest version is never committed, so every read of it takes the lock.

**Overload makes `ZADD` dearer.** With a backlog, scores that are times arrive out of order and miss the tail chunk. Each such `ZADD` decodes, rewrites and frees every node on its path (read from the code).
It took 7 to 8 µs on one thread, and 12 to 16 on eight. With one album, the comments were held for 86% of the time.

It is not the number of threads: twelve gain 6%.

### Crossing keys: mostly CPU

No lock is held for over about half of the time, and waits take 1.2 of 7.7 cores. A write costs 21 µs where a plain one costs 14, since a `ZINCRBY` takes 5 to 9.
So the eight threads are full, and **here the default does matter:** twelve gain 17%. Nesting holds a fund for 16 µs, for a command of 1.

## 2. The roofline of one album

One core applies batches of 16, with their replies and log entries. The plain structures (`roofline.rs`, in [the tools](../patches/hot-keys/tools.patch)) have no versions, locks or ranks.

| ns an operation (m) | plain, in the cache | plain, 4 million members | today's handlers and installs, one thread, one run |
| --- | --- | --- | --- |
| a counter | 26 to 38 | 34 | 550 |
| a set | 23 | 48 to 99 | 1,900 |
| a sorted set, in order | 90 | 171 to 250 | not measured |
| a sorted set, late | 100 | 209 to 296 | 7,000 to 8,000 |
| **a transaction of the mix** | **75** (e) | **145** (e) | **4,300** |

So the roofline is **7 to 13 million a second,** and no concurrency control comes near it with today's handlers. One core for the whole album stops at 230,000, which is *below* today's 330,000.
That probably explains the two earlier failures of combining. **An album's keys must run in parallel, each in batches.** The comments then set the limit, at about 570,000 (e).

## 3. What was built

Each is a switch in `HOT` ([the patch](../patches/hot-keys/2-prototypes.patch)).

- **`split`.** A large block reserves only its cold keys, and runs their commands once, with no locks. Then it locks, runs its hot commands, and takes one position.
- **`gradual`,** with `split`. It locks only its hot shards. After its position it installs the reserved keys one at a time, and publication waits for that. A transaction that has *read* a reserved key gives way too.
- **`calm`.** A small write polls for 100 ms, not 10, before it takes a thread.
- **`queue`.** A block runs its cold commands. In one step it takes its position and puts a copy of its hot commands on their shards' queues, so each queue is in the order of the log.
  It installs and unlocks its cold keys, leaves holes in its reply, and **the session goes on.** After 16 such blocks, at the end of its turn, or when the sealer asks, it runs those queues, everybody's commands, with the usual handlers.
  The sealer waits for the records' missing bytes. Any other transaction closes a queue and drains it. No hot shard is held while another is waited for, and no format changes.
- **`memo`.** A thread remembers what it has read of hot keys at the published position, and reads it again without the lock.
- **`agree,steady`.** Threads share one list of hot shards, and a stage does not time out while its lock changes hands.

"All" is `queue,steady,memo,split,gradual,calm`.

| large, at 300,000 (m) | acks' p99, ms |
| --- | --- |
| old; it carried 300,000; 282,000; 276,000 | 208; 801; 1,595 |
| `calm` | 65; 147; 71 |
| `split` | 36; 84; 40 |
| **`split,gradual`** | **20; 21; 21** |
| all | 21; 24; 30 |

| ceilings, thousands a second (m), and the median gain | plain | hot | one album | crossing |
| --- | --- | --- | --- | --- |
| old | 549; 546; 586 | 356; 328; 345 | 332; 336; 323 | 411; 385; 394 |
| `agree,steady` | 582; 523; 587: none | 350; 324; 356: none | | 416; 378; 386: none |
| `memo` | 607; 551; 600: 2% | 365; 346; 386: 5% | | |
| `queue`, waiting after each block | | 368; 344; 378: 5% | | |
| `queue` | 600; 538; 614: 5% | 382; 360; 398: 10% | **482; 448; 464: 44%** | 442; 427; 402: 8% |
| all | 594; 562; 641: 8% | **450; 429; 466: 31%** | | 438; 418; 401: 7% |
| old, 12 threads | | 368; 356; 364: 6% | | 480; 480; 456: 17% |
| all, 12 threads | | **480; 483; 499: 45%** | | **557; 528; 527: 36%** |

Gains under 5% are within the noise. `queue` and `memo` together gain more than their sum, probably since readers otherwise wait for whole batches.

| acks' p99, ms (m) | old | all | all, 12 threads |
| --- | --- | --- | --- |
| plain, at 400,000 | 10; 11; 10 | 10; 10; 10 | |
| `--burst 3 --heat-moves-ms 1000`, at 200,000 | 27; 39; 27 | 20; 34; 23 | 16; 23; 14 |
| the same and hot, at 150,000 | 61; 68; 78 | 23; 39; 25 | **16; 15; 15** |
| crossing, at 330,000 | 31; 63; 13 | 13; 20; 10 | |

The old build was not run on twelve threads in that table. **On a host that took 20 to 30% of the CPU,** `--huge-share 0.0001` at 400,000 was far from fresh with `split,gradual,calm` or without.

**Checked.** The generator found no wrong answer in any run, and `verify` passed wherever it ran. The tools' `order_check.py` replayed 53,868 concurrent blocks on a model, 237 of them large, in one run: every reply was exact, and in the order of positions.
The unit tests of `log`, `store` and `server` pass with the switches off. With all on, two of 181 fail, where they assert what `calm` and `steady` change. No other test was run, and no failover.

**The patch must not ship.** A queued command cannot be refused, so it ignores deadlines on hot keys, awaited keys, roll-backs and the budget, and reads the disk under the lock. Its errors are not counted, and the totals lag it briefly.
Only blocks with eleven common commands use the queues: single commands, scripts, `WATCH` and `ONCE` do not. `gradual` does not hold back transactions that list keys.

## 4. Options not built

| option | why not |
| --- | --- |
| one combiner or one owning thread for the album | 230,000 at most, by section 2 |
| Calvin, Bohm or Caracal for all writes | Cold keys hardly wait, so they would only pay for the epochs. `queue` is that idea for hot keys alone, like Caracal's *split on demand*, and is *lazy evaluation* (Faleiro et al.) within one turn. |
| Aria | Of a batch's writers of one key, only the first commits. |
| Doppel | Its split operations return nothing. `HINCRBY` and `SADD` return values that depend on the order. |
| Bamboo, IC3 | Early release needs dependencies and cascading aborts. A position taken first gives the same overlap without them. It is the row "waiting after each block": 5%. |
| one version a batch | Headers already are overwritten within a batch, and each record must log its own values. |

## 5. Wrong guesses

- *Cache lines that change cores are most of a critical section.* One thread alone holds the likes for 3.4 µs, and eight for 4 to 6.
- *Time-outs and disagreement about heat cause the collapse.* `agree,steady` removed nearly all retries on a quiet host, and gained nothing.
- *The likes are the limit.* Once the locks were not nested, the comments' shard was busy for 93 to 99% of the time, and the likes' for 62 to 71%.
- *A large write need only release its shards one by one* (`porous`). It gave 80 ms against 44, in one pair. It must not hold them at all.
- *`split` ends the convoy for good.* One early run fell back into it, at 207 ms, probably because a split that met a reserved hot key took the old path. It now waits for that key.

## 6. The design, in order

| change | size | gain |
| --- | --- | --- |
| 1. A small write never reserves a hot key. Start with `calm`. | a few lines | p99 to a tenth (m) |
| 2. `split` and `gradual`, as the usual way for large blocks | local | p99 about 21 ms at 300,000 (m) |
| 3. `memo` | local | 5% alone; 4 needs it (m) |
| 4. `queue`. Judge deadlines by the position's own time, resolve misses before the position, and flag the bounded commands in the table. | a redesign of commit, sealer and output | 31% hot, with 3; 44% for one album (m) |
| 5. Twelve client threads on 32 shared cores, after trying them in a long run | a default | 17% crossing (m). [They cost 8% more CPU](../decisions/client-thread-balance.md) in steady load. |
| 6. A cheaper sorted set: edit a node's counts without decoding it, keep decoded nodes through a queue's batch, and let the tail take later arrivals | local; not built | `ZADD` and `ZINCRBY` from 7 µs to 2 or 3; one album near a million (e) |

Leave out `agree,steady` by itself, though 2, 3 and 4 need the shared list of hot shards.

**Reachable on one machine (e).** A 60% album at the plain ceiling, near 600,000, and crossing keys at 450,000 fresh. A threefold burst stays fresh only if its rate is little above the ceiling, so at a mean of **about 200,000.**
A mean of 250,000 needs a ceiling near 700,000, which only a cheaper write or a primary with its own cores can give: with twelve threads the machine is 15% idle at 490,000.
