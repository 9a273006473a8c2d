# The load generator

**Problem.** The fresh write rate needs open-loop arrivals, checked answers and lag seen from outside,
at up to a million writes and two million reads a second, on the machine that also runs four nodes.
`redis-benchmark` and `memtier_benchmark` check no answers and follow no write to a replica.

All figures are from runs of 3 or 4 s on a 32-core machine on which others were building. They are rough.

## Making answers checkable

| option | verdict |
| --- | --- |
| keep a model of the data | too large, shared between threads, and wrong after any write whose outcome is unknown |
| `WATCH`, then like if not liked | two round trips, and the viral album would abort for ever |
| random likes, counters unchecked | half a transaction would not show |
| **contents follow from ids; nobody likes twice; only confirmed things are changed** | chosen: every counter equals its collection's size in every prefix, whatever is refused or lost |

The price is 4 bytes an album in each thread, and bounded lists of what exists. Whether a like or a
picture will ever be removed is settled when it is made, so a read by id never races with a removal
and "it must be there" is a sound check.

**A page of comments fetches its texts.** A comment's text has its own key, so an application reads
the ids and then `MGET`s. That costs the server up to 20 more lookups and 4 KB a page, and it would
have been kinder to our number to stop at the ids. But nobody shows a page of ids, and the second
read checks that a comment and its listing appear together. `--ids-only` gives the other reading.

## Making it cheap

Measured against a throwaway server that invents right answers, with half of all pages full.

| µs of CPU a write, kernel included | |
| --- | --- |
| first version, 400,000 writes/s and 800,000 reads/s, 4 threads, 500 µs tick | 8.0–8.4 |
| with a scanner that is inlined and reads eight digits at once, and replies parsed where they were read | 6.3–7.6 |
| the same with a tick of 250 µs, and of 1,000 µs | 7.9, 5.5 |
| the same on 5 threads | 9.0 |
| `--ids-only` | 5.9 |
| 1,000,000 writes/s and 2,000,000 reads/s, 10 threads (fresh: p99 of acks 1.8 ms) | 6.4 |
| 1,000,000 writes/s alone | 1.8 |
| 1,000 writes/s, waking for every request and answer | 220 |

A third is the kernel's, and the largest part of that is waking the server's threads. It goes with
the number of ticks, not of requests. Hence one connection a pool a tick, in rotation, and no more
threads than the rate needs. I had guessed that more threads would be harmless: a fifth cost 1.4 µs.

Mio rounds its timeouts up to a millisecond, which would swamp a light load's latency. The thread
sleeps in `ppoll` on mio's descriptor instead, and is 0.04 ms late at the median and 0.1 ms at p99.

Its threads are counted for the height of a burst: with `--burst 3` it used to have a third of what it needed. That is no gain of the server's, and on a busy machine
the bursts were still not fresh (p99 of acks 179 ms before, 103 after). Touching a page's expected texts together, and building its
`MGET` without allocating, gave 6.3, 5.8, 5.8 and 5.0 µs against 6.5, 6.0, 5.8 and 5.0, side by side. That was not kept.

## Being fair to Valkey

`WAITAOF` blocks its connection, so one behind every write makes a connection's writes take turns at
the disk. We send one for each batch, keep one batch out on each of 64 connections, and read on others.
Valkey 9.1.2 with three replicas, `viral`:

| | here | our earlier reference |
| --- | --- | --- |
| fresh write rate | 25,000 (26,250 failed, on acks) | 2,100 |
| ceiling | 49,000–54,000 with 16,384 in flight; 35,000 with 4,096 | 35,000–40,000 |

So **the peer is ten times better than we had written down**, and comparisons must use this figure,
from the same run. I did not rerun the earlier generator, so the cause of the gap is not shown.

A surprise: at 100 writes/s Valkey's median acknowledgement took 17 ms, and at 2,000 it took 3.3 ms;
and a run's maximum is often close to a second while its seconds show nothing of the kind. It looks as
if a replica reports a sync only when the next `WAITAOF` asks, or on its timer. We send no extra
traffic to prod it, since at the rates that matter the next write does.

## Left out

Writes are not retried, and no read uses `AT`. A failover is found by asking every node, rather than
by subscribing to Sentinel's events, so that the same code serves Valkey.

## A second round

In a profile at 140,000 writes a second, 21% of the generator's time went on making texts, to send or to compare, and 18% on waking the server's threads. Nothing else had 4%.

- Each word was drawn through a table of 512 KiB, which did not stay in the cache. The table is an exponential, so two factors of 2 KiB each give the same distribution.
  Together with prefetching the next like or picture to be read, that took 7.5 µs a write to 5.4, 6.5 and 6.1 (one backup's reads), and 10.7 to 8.6 on four nodes. The server changed too between those builds, and the parts were not measured apart.
- Waking is cheaper where the server [sleeps between rounds](rounds.md).
- It was held to a third of the cores, which at 10 µs is about 1,000,000 writes a second with no slack. It now takes up to half.

Not done: fewer threads or a longer tick, since deeper pipelines would lighten the server's work too; and texts that carry a checksum of themselves, which would change what the store has to compress.

## A third round

In a ten-minute run on four nodes the generator took 9.2 µs a write in the first minute and 12.5 in the ninth. The kernel had about 3 of those. Making texts had 1.5 and then 2.5, since pages of comments fill up.
The aim was to halve the whole, with the same traffic. **It fell by 18%.**

| change | µs a write, in profiles with full pages |
| --- | --- |
| [a hash of each text that was made](../../crates/bench/src/workload/fingerprints.rs), so that checking seldom makes it again | about 2.5 to 1.3, of which 0.3 is waiting for the table |
| the same for captions | not measured apart |
| [Zipf's ranks without `pow`](../../crates/bench/src/workload/zipf.rs) | 0.3 to 0.1 |
| keys and commands built by copies of a fixed size | no gain that could be told from noise |
| **all, against one server, in turn** | **9.1 and 9.0 to 7.3 and 7.6** |

The last row is at 133,000 writes a second with two reads each, on 40,000 albums after 1.5 million writes. The hashes take 4 bytes for each comment or picture, and a wrong text passes once in 2^32 times.

What is left has no part over 0.5 µs but the kernel's, which goes with the number of ticks. Fewer threads or a longer tick would cut that, and would also make the server's work easier, so they were again not used.
Parsing each answer once instead of twice might save 0.4 µs. It was not built.

The new sampler first skipped a random number for rank 1. A test of the churn workload, whose bound of 2% fits its seed, then failed. The sampler now draws the same numbers as the library's did.

## The traffic at a fixed size

This is that of [`--churn`](../../docs/develop/benchmarking.md#the-workload). The requests are the main workload's, with these differences.

- **Deleting an album** takes several writes, which count towards the rate and are timed like any other. The first measures its three collections and deletes
  its four keys. Each of the rest deletes up to six of its comments, pictures and entries in users' lists. At `--churn 50` they are about an eighth of the writes.
- Each of the generator's threads has albums of its own, and so a viral album of its own, with a fifth of that thread's requests.
  An album is replaced early once it has been given 100,000 likes, comments and pictures.
- Pictures and likes that are read, changed or removed by id are picked from the whole store, with the albums' skew.
- Pictures belong to one user for each 40 writes of an album's life, since users' counters are never deleted.
- One read in 16 asks whether a deleted album, comment or picture exists, in place of half the questions about likes that were never made.
- A deletion that is missed is sent again.

With `--session-share`, with churn or without, that share of the writes is `SET session:ID … EX 60`, and does not count towards N. Half begin a session and half renew a
recent one. Only expiry deletes them, so `expires` in `INFO keyspace` should level off, in the manual's example near 750,000.

Besides the usual checks, each deletion must find exactly what the acknowledged writes left, and what was deleted must stay so. The only exception is an album
that a missed write may have changed.

For each million albums at `--churn 50` there are 18 million keys. They take about 1.2 GiB on disk without their garbage, and would take about 5 GiB in memory. The generator remembers all of it, in about 0.5 GiB.
