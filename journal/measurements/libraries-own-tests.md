# Libraries' own test suites, beside Redis

**Problem.** Until now libraries had been run only by scripts of ours, which try what we thought of.

**Method.** Each suite ran once against `abreast up --backups 1 -- --memory 1GiB` in `/dev/shm`, and at the same time against Redis 8.8 without persistence. The builds were from `d69fb746` to `25c9862f`.
The machine was overloaded, with a load average of 80 to 110 on 32 cores. Sources are each project's main branch, a little after the version given; phpredis is Debian's package.
Most tests of connection errors, TLS, Sentinel, modules and replication were left out. Some test helpers were edited so that they load without a package manager.
Many client tests skip themselves on a server that reports version 7.0, which is why Redis passes more.

| suite | Abreast: passed; failed | Redis: passed; failed | what fails only here |
| --- | --- | --- | --- |
| redis-py 8.2 | 1,206; 48 | 1,779; 2 | administration, metadata, subscriber mode; 19 clean-ups also fail on `ACL DELUSER` |
| the same on the cluster port | 726; 28 | 1,136; 1 | administration, metadata; 13 such clean-ups |
| ioredis 6.2 | 1,301; 30 | 1,849; 1 | administration; `WAIT` counts a backup |
| go-redis 9.24 | 407; 18 | 417; 8 | administration, metadata |
| Predis 3.9 | 933; 27 | 1,175; 5 | administration, metadata, subscriber mode, the order of an unsorted geo search |
| phpredis 5.3.7 | 150; 24 | 151; 23 | `SETBIT` beyond bit 2^29. Its session tests did not work on either. |
| rueidis 1.0.81, locks and cache-aside | 55; 0 | 55; 0 | |
| BullMQ, January 2027 | 1,129; 15 | 1,130; 14 | trimming with `MAXLEN ~ 20` left 121 entries, and it expects at most 45 |
| Bull 4.16 | 272; 0 | 272; 0 | |
| Sidekiq 8.1 | 319; 3 | 319; 3 | |
| Resque 3.3 | 389; 23 | 390; 22 | one more test that could not load Puma |
| asynq 0.26, until a panic on both | 223; 4 | 223; 4 | `INFO` lacked `used_memory_peak_perc`, since added |
| RQ 3.1 | 708; 6 | 710; 6 | see below |
| SAQ 0.26 | 141; 26 | 141; 26 | |
| kombu 5.7 | 118; 0 | 118; 0 | |
| Celery 5.7, integration | about 195 | about 195 | Both were stopped after 15 minutes, about half way, with subtests failing at the same place. |
| django-redis 7.0 | 1,440; 8 | 1,440; 8 | |
| django-cacheops 7.2 | 150; 4 | 148; 6 | |
| channels-redis 4.3 | 43; 0 | 43; 0 | |
| Pottery 3.0 | 303; 0 | 303; 0 | |
| Walrus 0.9.8 | 123; 1 | 124; 0 | `HEXPIRE` |

- *Administration* is `ACL SETUSER`, `CONFIG SET` or `GET` of Redis's own settings, `SAVE`, `CLIENT PAUSE`, `DEBUG`, `OBJECT IDLETIME` and the like, which are [left out on purpose](../decisions/statistics.md).
- *Metadata* is `COMMAND`'s key specifications, tips and `pubsub` flag, `COMMAND GETKEYSANDFLAGS`, and fields of `MEMORY STATS`. redis-py's cluster client works without them.
- *Subscriber mode*: a subscribed RESP2 connection may send any command here, and the tests expect an error.
- redis-py also expects another `entries-read` after `XGROUP CREATE … ENTRIESREAD` with more entries than the stream has had.
- Three of RQ's tests failed only here, each on a missing key that had a time to live. They were then run ten times on each. They failed in one run here and in three on Redis, and each such run had stalled for a minute or more. The stall's cause was not found.

These ran once by a short script, on their main path and with no faults: arq 0.28, Socket.IO's Redis, sharded and streams adapters, Bee-Queue 2.0, node-resque 9.8, Redlock 4.2 and rate-limiter-flexible 11.10.

## What applications do and suites do not

A script of 19 habits found more than the suites did. Times are single runs of `d69fb746`, from one client.

| habit | Redis | Abreast | now |
| --- | --- | --- | --- |
| `PUBLISH`, wait for the reply, then `UNSUBSCRIBE` on another connection: messages lost of 300 | 0 | 89 | 0 |
| one `HSCAN`, `SSCAN` or `ZSCAN` of 50 members | all of them | one page | all of them |
| a cached read just after another connection's write: stale of 500 | 30 | 167 | not changed; neither promises it |
| `KEYS` with few matches among 300,000 keys | 68 ms | 117 ms | not changed |
| `KEYS` in a database of 100 keys, beside one of 500,000 | 0.2 ms | 28 ms | not changed |
| `RENAME` of a sorted set of 200,000 | 0.8 ms | 261 ms | [not changed](../decisions/rename.md) |
| 100 `GET`s of 1 MiB in one transaction | 70 ms | 700 ms | not changed |
| `BITCOUNT` of 32 MiB | 3 ms | 59 ms | not changed |
| a script that lists 100,000 keys with `KEYS` and deletes them | 118 ms | 1,000 ms | not changed |

## Decisions

**Messages before `UNSUBSCRIBE` and `PING`** (`8fdc6416`). Holding each `PUBLISH`'s reply until the feed has delivered it would slow every publisher, and let a slow subscriber slow writes.
So the subscriber's request waits instead, for the position that was readable when it ran. It waits at most 1 s, and after giving up does not wait again until the feed has passed that position.
Only the primary does this, since an acknowledgement says nothing of what a backup shows.

**Small collections in one step of a scan** (`8685b5d5`). An application that ignores the cursor works on Redis up to 128 or 512 members, and here silently missed members from about ten on.
The handler applies Redis's default sizes, including 64 bytes a member, so a page of large values still keeps to its `COUNT`.

**Sorting small sets of integers was built in that commit too, and removed in `25c9862f`.** No suite needed it, and it failed the tests that compare replies with the last release's, byte for byte.

**`IFEQ`, `IFNE`, `DELEX` and `HGETDEL`** (`d59dcc23`) need no new format, and Redis's recipe for a lock now uses `DELEX`. The tests compare them with scripts on Redis 7.0.
6,000 random requests were also sent to Redis 8.8. It accepts `NX` or `XX` after `IFEQ` or `IFNE`, though not before; we refuse both orders. The forms with digests, `MSETEX` and `XACKDEL` were left out: none of the queues and caches above sends them.

**`HEXPIRE`, and bitmaps of over 64 MiB, need new stored formats.** They are the likeliest things to stop an application that comes from Redis 8.

## Not tried

Jedis, Lettuce, Redisson and StackExchange.Redis: their registries were out of reach.
