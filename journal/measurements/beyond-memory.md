# Beyond memory, beside 0.3.0 and Kvrocks

**With [the answer cache](../decisions/answer-cache.md) as it was first built, data on the disk was served a quarter more slowly than by 0.3.0.** There were two causes, and both are mended.
The result is a little slower than 0.3.0 where the disk keeps up, and reads about a quarter less where it does not. The target of 150,000 writes a second is far off.

## Method

Unless a section says otherwise, a primary, one backup and the load had four cores of a busy machine, and one disk that others used too. The builds had the `quick` profile. The same run's speed drifts by a fifth there, so trust the counts more than the rates.
Each node had its share of four nodes' reads. Abreast gave no wrong answer in any run, and its nodes ended identical.

```sh
BACKUPS=1 PRELOAD=30000000 PRELOAD_MEMORY=3GiB MEMORY=1GiB TOTAL_MEMORY=3750M scripts/bench-beyond-memory.sh \
  --reads-per-write 0.9334 --backup-share 0.5714 --ceiling --in-flight 4096 --seconds 120 --timeline
```

`fio` read 146,000 random pages a second from that disk, with 256 in flight, and 11,600 with one. These runs took 8 to 31% of the former, so **the cores were their limit.** "Pages" are those that a node read from the disk, for each write.

## Small nodes

These had 12 million writes for 1.6 million albums and 16 million users, and a cgroup of 1,500 MB. Each row is one run of 90 s, in which the store grew from 0.68 to 0.78 GB.

| | `--memory`, MiB | writes a second | pages in the middle third: primary; backup | µs a write, likewise | the table, MiB |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 (`9608effa`) | 410 | **29,200** | 0.77; 0.61 | 74; 44 | 178 |
| `3011e0ec` | 410 | **22,600** | 0.85; 0.59 | 107; 59 | 88 |
| `3011e0ec` | 600 | 20,700 | 0.90; 0.56 | 120; 63 | 140 |
| that code, with the engine's caches held at nothing for the middle third | 410 | 31,200 in that third | 0.82; 0.64 | 72; 43 | 178 |

So the cache halved the table, and saved no reads. In its profile, decoding and encoding entries and their allocations were about a tenth. The rest is the smaller table's lookups.

## Nodes of 1 GiB

Each row is 16 to 20 s of one run, taken when the store had 1.82 to 1.86 GB. The first and third rows are of the same run.

| | writes a second | pages: primary; backup | µs a write | page cache; resident, MiB, of the cgroup's 3,750 |
| --- | --- | --- | --- | --- |
| the engine's caches held at nothing | 34,800 | 0.85; 0.68 | 64; 38 | 1,386; 2,321 |
| 0.3.0 | 33,400 | 0.86; 0.68 | 68; 39 | 1,342; 2,357 |
| with the caches | 23,000 | **1.13; 1.04** | 97; 60 | **846; 2,178** |
| with the caches, and the holes freed | 25,300 | **0.61; 0.54** | 91; 48 | 1,370; 2,347 |
| that, on a disk throttled to 20,000 reads a second | 22,100 | 0.57; 0.50 | 92; 52 | 1,319; 2,404 |

### The first cause: memory that nobody had

In the third row, 700 MiB of the cgroup are neither resident nor page cache. That grew to 850, and the page cache fell to 420. It stayed so when the caches were turned off again.
Moving memory from the table to the caches takes a node near its bound, so it [purges](../decisions/resident-memory.md#holes-in-huge-pages). The kernel did not free what was purged from huge pages.

The same showed at full size, with four nodes on a quiet 32-core machine, `PRELOAD=30000000 TOTAL_MEMORY=7500M`, and no PGO. Its disk gave about 110,000 reads a second throughout, and 55% of the cores were idle.

| one run, before either fix | writes a second, by 10 s | reads of the disk a write |
| --- | --- | --- |
| caches off | 26,100 (cold); 57,500; 49,200 | 3.5; 1.7; 2.3 |
| on, for 80 s | 26,400, rising to 37,500 | 3.9, falling to 3.1 |
| off again | 19,800; 23,900; 27,300 | 5.4; 4.6; 4.0 |

### The second: it was used where the disk kept up

With the holes freed, the cache saves a quarter of the pages, and 15% a minute later. It costs the primary a third more CPU. That is a gain only if the disk is the limit.
So the store now counts only lookups that come while the disk's queue is long. In one run the cache was filled during the cold start, faded within 50 s, and was back within 10 s of the throttle. Under the throttle, 0.3.0's pages would allow about 15,000 writes a second (arithmetic).

| option | why not |
| --- | --- |
| Delete the answer cache | It wins on a disk that is the limit, which is where Lumen's four nodes on one disk are. |
| Keep it on whenever 2% of lookups read the disk | The tables above. |
| More reads in flight | The full-size run already kept its disk at a level 110,000. |

## After both fixes, and Kvrocks

Kvrocks takes 12 million single writes too slowly, so these stores were loaded in bulk: `--old-store 25000000` and `PRELOAD=200000`, with the small nodes' other settings. The runs are in their order.
**A full run of the tests had all cores during the first three.** A third pair was planned, and was stopped for lack of time.

```sh
KVROCKS_OPTIONS="--workers 4" BACKUPS=1 PRELOAD=200000 PRELOAD_MEMORY=2GiB MEMORY=410MiB TOTAL_MEMORY=1500M scripts/bench-kvrocks.sh \
  --old-store 25000000 --albums 1600000 --users 16000000 --reads-per-write 0.9334 --backup-share 0.5714 \
  --ceiling --in-flight 4096 --warmup 15 --seconds 25
```

| | loading, s | a node's tables or runs, GB | writes a second | pages: primary; backup | p99 of acks; of reads, ms |
| --- | --- | --- | --- | --- | --- |
| Kvrocks 2.14 | 181, unsynced, and beside a build | 1.9 | **480** | about 2.6; 1.7 | over 10,000; 5,600 |
| `e422f049` | 40 | 0.9 | 14,900 | 0.66; 0.46 | 1,590; 454 |
| 0.3.0 | 56 | 0.9 | 18,700 | 0.58; 0.39 | 720; 337 |
| `e422f049` | 55 | 0.9 | **23,400** | 0.55; 0.44 | 1,570; 89 |
| 0.3.0 | 46 | 0.9 | **25,000** | 0.48; 0.36 | 520; 188 |

Abreast's rows are 20 s, after 35 of warm-up. Its answer cache stayed empty, as intended. **It was still slower than 0.3.0 in both pairs, by 20% and 7%, and read a sixth more pages.** The rates are within this machine's noise, but the pages are not.
A guess is that runs which are written past the page cache have to be read again. Flat out, its slowest writes also wait longer than 0.3.0's, and its reads less.

Kvrocks used half of a core on its primary, and read little. So it seems to wait for its syncs, and a busy disk makes those slow. With 300,000 writes in its store, and that disk less busy, it carried 2,100 a second.
It was not tuned beyond the script's settings. Its replica showed half of a transaction in both runs.

## Wrong guesses

- *The earlier test's saving of 44% would carry over.* It had 45,000 albums, so few pages of comments served most reads. The main job has 4 million.
- *What is not resident is free.* No figure of the process showed the loss. Only the cgroup's sum did.
- *A benchmark may end every process that it ever started.* Process ids came round within a minute on that machine, and the script probably ended a stranger's node once. It now ends only jobs that still run.
