# What a request costs in minute nine, and how much of it can go

*What came of it:* [one cheap path](../decisions/one-cheap-path.md), [a cheaper sorted set](../decisions/cheap-sorted-sets.md), [hot locks](../decisions/hot-locks.md).

Commit 9608effa, on a shared Emerald Rapids VM with no hardware counters. "µs" is CPU time for each write
transaction, with its share of reads. Pairs are primary / one backup. Builds have no PGO unless that is said.

## In short

- **6 and 2 µs cannot be reached.** With PGO, the prototypes here take the client threads from **18.1 / 6.2 to
  12.6 / 4.4 µs** (measured in the proxy, 3 runs). About **10.5 / 3.5** looks reachable (estimated). Over four nodes
  that is 11 µs measured and 15 estimated, of the main job's 80. None of this has been run at full size.
- **The earlier prototype's gain was not lost to age. The product never had it.** Thirty seconds into the full-size run,
  with no misses at all, the primary already takes 14.6 µs. Age adds 7.
- **The best change is a fused path for common commands** (-19% / -16% with PGO). Next is reading blocks from a
  mapping (-6% / -8%). Everything else is worth 5% or less.
- **The generator does not get under 4 µs.** Two patches take it from 7.5 to 6.7.

## The proxy

    unshare -n sh -c 'ip link set lo up && exec taskset -c 0-9 ./bench-late.py ABREAST --seconds 8'

It takes about a minute, and works with an unpatched build. `TMPDIR` must be on a disk. It runs a primary and one backup
with 1 GiB each. Users, albums and the store's age are divided by 13.7, as the table's budget is. It checks every
answer, and ends with `abreast verify`.

| | Full size, minute nine (1 run) | Proxy (3 runs) |
|---|---|---|
| Client threads, µs | 21.5 / 6.6 | 19.7 to 20.1 / 7.1 to 7.5 |
| The same with PGO | 17.8 / 5.9 (docs/develop/performance.md) | 17.9 to 18.4 / 6.1 to 6.3 (at 115,000 a second) |
| Lookups in the engine, at an age of 150 million writes | 1.2 to 1.3 / 0.36 to 0.41 | 1.41 to 1.45 / 0.60 to 0.62 |
| Keys that reads find | 2.2 to 2.3 / 3.0 | 2.24 / 3.0 |

Where it differs:

- The backup has half as many lookups again.
- It lacks the costs of overload, which are lock waits and tree nodes, and it has smaller batches. The two errors
  nearly cancel in the total. To see lock waits, add `--backup-reads 0.01 --rate 170000 --lanes 3 --threads 6`.
- With two nodes the primary's other threads also serve as the witness, so their column is not the main job's.

**Comparing.** Neighbours on the same cores moved all costs together by up to 25% between runs. So options are
*switches* that change while the nodes run (patch 1). `--try NAME:11=1 ...` gives each 0.3 s at a time, in random order,
and divides each pair's ratio by the generator's own. Three runs then agree within 1 to 5 points. The raw medians
do not: they scatter by up to 15.

## The budget

From call graphs (`profile/`). The full-size columns have 3,180 and 812 samples, so a line of 0.5 µs is good to about 0.06.

| Cause | Primary: full size | proxy | fresh store | Backup: full size | proxy | fresh store |
|---|---|---|---|---|---|---|
| Running writes | 7.07 | 6.28 | 5.47 | | | |
| Engine lookups | 4.71 | 5.08 | 0 | 1.94 | 2.45 | 0 |
| Waiting for shards' locks | 2.81 | 0.36 | 0.13 | 0.32 | 0.04 | 0.03 |
| Prefetching the table | 1.78 | 1.87 | 1.31 | 0.54 | 0.53 | 0.28 |
| Parsing, hashing, hints | 1.61 | 1.65 | 1.68 | 0.50 | 0.57 | 0.45 |
| Running reads | 1.44 | 1.87 | 1.35 | 2.14 | 2.08 | 1.19 |
| Session, runner, statistics | 1.41 | 1.76 | 1.79 | 0.52 | 0.66 | 0.54 |
| Network | 0.66 | 1.23 | 1.82 | 0.63 | 0.76 | 0.60 |
| **In all** | **21.5** | **20.1** | **13.6** | **6.6** | **7.1** | **3.1** |

On the full-size primary:

- **Writes:** commands 1.35, nodes of sorted sets' trees 1.03, installing members 1.03, transaction and stages 0.98,
  reading the table 0.80, installing headers 0.66, locking 0.45, the record 0.42, the sequencer 0.34.
- **Engine:** `preadv2` 1.71, checksum and search 0.97, index and extents 0.76, serving and caching answers 0.51,
  filters 0.33, decoding text 0.33, ranges 0.09.
- **Lock waits:** a writer for a hot shard 1.45, a reader 0.76, a writer for another shard 0.59.

Counts for each write, in the proxy (1 run):

| | Primary | Backup | Why |
|---|---|---|---|
| Lookups: a writer's header, found | 0.60 | | a user's likes 0.36, a picture 0.10, a user's other keys 0.11 |
| a writer's header, absent | 0.006 | | the filter of evicted keys already answers for new keys |
| a writer's member, absent / found | 0.29 / 0.02 | | `SADD` and `ZADD` on pages that are not complete |
| a reader's header, found | 0.47 | 0.36 | comments 0.37 / 0.22, pictures 0.09 / 0.10 |
| a reader's member, and ranges | 0.04 | 0.09 | |
| Blocks read, filters probed | 1.19, 14.6 | 0.45, 5.4 | |
| Headers read by writers, by readers | 3.26, 2.31 | 0, 3.06 | |
| Headers and members written | 3.26, 1.14 | | members: 0.44 in a fresh store |
| Headers and members prefetched | 5.6, 4.2 | 3.1, 0.56 | most members' hints are for keys that have none |
| Cache lines prefetched | 70 | 14 | in 42 and 9 places |
| Transactions begun | 1.00 | | no retries |
| Receives, sends, wakeups | 0.06, 0.07, 0.02 | 0.03, 0.03, 0.02 | |
| Lock waits | 0.034 | 0.003 | |

A dependent miss takes 150 ns on this machine, and 13 to 20 ns among 32 that are prefetched together. TLB and
cache misses could not be counted. **The fixes since 0.3.0 cost 3.7% / 4.5%** (fresh store, side by side, 2 runs).

## Why the earlier gain did not survive

1. **Most of it never reached the product.** That prototype had no runner, budget or miss path. It had PGO, three threads and
   a faster processor. The product runs about 30,000 instructions for a write with its reads, through 153 KiB of code,
   at an IPC near 0.9. (That is rough: nine writes, single-stepped.) The fused path below is much the same idea inside the
   product, and even in a fresh store it takes 9.4 / 2.2 µs here, against 14.3 / 3.5 (1 run).
2. **Misses add 4.7 / 1.9 µs,** at over 3 µs each. Few can be designed away. Three quarters fetch a header that exists and is
   needed. There are no blind writes in this workload: `SADD`, `ZADD`, `HSET` and `HINCRBY` all answer with
   something that depends on the old value.
3. **Overload adds about 3.5 µs, and so feeds itself.** At 300,000 a second the primary's eight client threads were 82 to 85% busy,
   while 12% of the machine was idle.
   - Near saturation, 71 to 94% of the time spent waiting for locks is in waits of over 30 µs, which are under a tenth of all
     waits (3 runs). So the holder has probably lost its core. That is inferred, not traced.
   - A backlog puts timestamps out of order. The viral album's `ZADD`s then miss the tail, and read and rewrite tree nodes
     under a hot lock. Tree nodes cost 0.1 µs in a fresh store and 1.03 in the late profile.

## Options

The change in the client threads' CPU, in the aged proxy. Each figure is one run's median of 10 or 11 pairs.

| Option (switch) | PGO | Primary | Backup |
|---|---|---|---|
| **Fused path** (11) | no | -24.5, -24.9, -25.5% | -21.0, -23.7, -21.6% |
| | yes | -20.5, -20.2, -17.5% | -16.9, -15.3, -14.4% |
| **Blocks from a mapping, prefetched together** (1, with `X_MAP=1`) | yes | -8.3, -7.4, -3.8% | -8.5, -8.2, -7.1% |
| Rounds of 2 ms (3=2000) | no | -6.0, -4.3, -6.1% | -7.9, -7.9, -5.6% |
| | yes | +0.1, -3.9, -3.1% | -1.7, -6.4, -6.7% |
| Fused and mapped | yes | -27.3, -27.8, -25.9% | -23.6, -25.9, -25.1% |
| and groups twice as large (13) | yes | -26.0, -28.0, -28.2% | -26.5, -26.8, -26.6% |
| **and rounds of 2 ms** | yes | **-34.0, -32.8, -30.4%** | **-29.9, -34.0, -32.3%** |
| Fused, and no lookup of a new member (12: only a bound) | no | -26.1, -26.9, -27.7% | as fused |
| Members' hints only for keys that have members (6) | no | +1.9, -0.3, +0.4% | +1.9, +0.5, +2.1% |
| Replies to hot reads remembered (9) | no | -0.6, +1.4, +0.5% | -0.6, -2.2, -0.5% |

PGO itself is worth 16% / 15%. These runs were at 115,000 writes a second. Three earlier ones without PGO, at 130,000 and without
the generator as a control, were noisier: fused -21 to -27% / -22 to -25%, and mapped -5 to -9% / -4 to -10%.

**The fused path** (`store/src/quick.rs`, `server/src/session/quick.rs`, 1,100 lines) parses 16 common commands into a flat list
of steps. It prefetches headers, and only then the members of keys that have any. It edits the stored bytes straight into the
record, with no `View`, `Entry`, runner or budget. It writes the same formats, and leaves anything unusual to the general path
before it has changed anything. That is 1.2% of writes.

- **Near saturation it cuts lock waits by three quarters:** 2.47 to 0.63, 1.26 to 0.31 and 2.07 to 0.46 µs of wall time.
  The primary's client threads fall by 27 to 29% there.
- **Without pipelining** (1,000 connections, 50,000 a second, a fresh store, 3 runs) it takes 35.9 / 12.5 µs to 28.1 / 10.2.
  Rounds of 2 ms give 6% / 7% there.
- **It leaves out** keyspace notifications, the slow log, charges to the memory budget and a clock reading for each request.
  It has been through no test of faults. It is also a second implementation of those commands, and needs a differential fuzzer.
- **It once gave wrong answers,** 5 in one of the PGO runs. A plan that never ran outlived its buffers when the switch was
  flipped. Flipping it quickly gave 108 wrong answers before the last patch, and none in two runs after it. The PGO figures are from
  before that patch, which only changes when a plan is cleared. All other runs above had no wrong answer, and identical nodes.
  A real plan should borrow its input, and not point into it.

**A long tail for large sorted sets** (10=24) lets the tail grow to 2,304 members, and splits off its lowest 96. The format stays.
With times up to 200 ms out of order (14=200), tree nodes take 3.9, 4.2 and 4.1% of the primary's client threads. With the long tail they take
1.2, 1.3 and 1.4%, as with times in order. At 20 ms there is nothing to gain. A rank near the top would scan more, so the tail should
grow only in a set that has had late arrivals.

**The mapping** was measured with everything in the page cache. A page that is absent would block a client thread in a fault, and an I/O error
would be a `SIGBUS`. Whether it harms the p99 is not known, since the shared disk stalled in runs with and without it.

### Wrong guesses, and ideas that the budget rules out

| Idea | Result |
|---|---|
| Avoid absent-key checks for new keys | There are 0.006 a write already |
| Write-only keys that never enter the table | The new keys are comments and pictures, and those are what readers miss. Not built |
| One filter or index for the whole store | Filters are 0.33 / 0.15 µs in all. Not built |
| A filter for each large collection | At most 0.4 µs (switch 12), though it removes a fifth of the lookups |
| Blocks that are searched without decoding | A search decodes 2.4 keys a write. At most 0.6 / 0.25 µs. Not built |
| AES in place of SipHash | SipHash is 0.3 / 0.1 µs in all. Not built |
| Combining on hot keys | Waits under 30 µs total 0.1 to 0.4 µs. Not built |
| Readers' misses seldom fill the table (5) | Written, but not measured. Fills cost under 0.2 µs |
| Prefetching into the second-level cache (2) | Nothing (1 run) |
| Prefetching through the mapping, and then `preadv2` (1=2) | Nothing (1 run) |
| Client threads at a higher priority | +0.2, +1.9, +2.7% |
| Pinning client threads | -1.6% (1 run, fresh store) |
| BOLT | Not tried |

## The generator

With four nodes and two reads a write it takes 7.2 to 7.7 µs here, and 7.4 to 9.2 in the full-size run.

| Part | µs |
|---|---|
| Building requests | 2.1 |
| Checking answers | 1.85 |
| Kernel | 1.35 |
| Choosing requests and their times | 0.9 |
| Finding where replies end | 0.55 |
| The rest | 0.45 |

| Change (3 runs) | µs |
|---|---|
| As it is | 7.51, 7.41, 7.71 |
| Each answer parsed once (7) | 7.05, 6.83, 7.39 |
| Requests from templates (15) | 7.28, 6.82, 7.09 |
| **Both** | **6.78, 6.42, 7.03** |
| Both, and a tick of 1 ms (8=1000) | 5.75, 5.91, 6.00 |

The longer tick makes the workload lighter: the nodes' client threads fall by 4 to 15% with it. So it does not count.
With every answer checked, about 5.5 looks like the floor (estimated). Under 4 would need two more steps: checking the
contents of only one read in eight, and making the requests before the clock starts, which would take 100 GB for a run. Neither
is worth it. A second machine for the load is the honest way to get those cores back.

## The design, in order

| Step | Primary / backup, with PGO | |
|---|---|---|
| Today | 18.1 / 6.2 | measured |
| 1. The fused path | 14.5 / 5.2 | measured |
| 2. Blocks from a mapping | 13.5 / 4.8 | measured |
| 3. Larger groups, and rounds of 2 ms when the node is busy. They spend up to 2 ms of the 20 | 12.6 / 4.4 | measured |
| 4. A long tail, so that overload does not feed itself | up to 0.8 less, under overload only | 0.4 measured |
| 5. Tree nodes in the fused path, since its fallbacks are still 11% of the primary | about 11.9 / 4.4 | estimated |
| 6. A filter for each large collection, and a cheaper search and decoding of blocks | about 10.5 / 3.5 | estimated |

Beyond that the cost is the misses themselves. Each still takes about 2 µs, so only a table that holds more can lower it.
Misses also grow with age, and ten minutes at 400,000 a second is a quarter older than the oldest store here.

## Files

- [The prototypes](../patches/request-path/prototypes.patch) are thirteen patches, which apply to 9608effa with `git am`. Every switch is off by default. They are throwaways.
- [The tools](../patches/request-path/tools.patch) are the proxy, `bench-late.py`, as it was then, and in `profile/` the scripts that turn `perf` samples into the budget. The runs' logs were not kept.
