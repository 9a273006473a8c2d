# Two billion objects on the LSM engine

**The question, written before the first run:** this engine has never held two billion objects. What breaks at that size on two nodes of one 32-core machine:
the load's rate, compaction's debt, the bound on runs, the index's memory (at most 5 bytes an object), the time to start (30 s), or the rate of writes afterwards (400,000 a second)?

**The answer is partial.** It held 1.6 billion, with 3.0 bytes of index an object, and nothing broke. **The rate of writes and the time to start were not measured at that size,** since the load took all of the time allowed.
Two billion objects of these kinds need about 47 GB for each node, and the disk had 79 GB free.

The store is that of `--old-store`. Counts of members are inferred from the keys, since one member in ten is a comment with a key of its own. A member is 1.5 objects, since a sorted set stores each twice.
Both runs had two nodes of 20 GiB on 32 AMD EPYC cores, without profile-guided optimization.

## The first run: the loader was the limit

On `28b61ec7`, with one node's folder in memory, 18 minutes loaded only 0.3 billion objects. The primary spent about 11 µs on a member, in its threads for slow writes.
The loader's twelve connections all took chunks of the same album, so each transaction conflicted, and ran again alone. Now one connection loads each album, in larger transactions. The two changes were not measured apart; together they load nine times as fast.

| at 0.3 billion objects | |
| --- | --- |
| runs; index and filters | 5.9 GB; 0.94 GB |
| both nodes killed, until both served, with 0.15 GB of log to replay | 11.7 s |
| an earlier start, with 0.66 GB of log | 19 s |

All but a second or two of each start came after the election, so it was replay and not the reading of indexes.

## The second run

The build was `83cd3d31` less some unrelated changes, and the command `scripts/bench-large.sh`. It was stopped after 660 s. Sizes are the primary's, in MiB.

| second | objects, billions | runs | live | index and filters | compaction's debt | resident |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 0.25 | 5,026 | 4,993 | 794 | 919 | 21,399 |
| 240 | 0.60 | 11,978 | 11,802 | 1,774 | 4,635 | 21,560 |
| 360 | 0.96 | 17,730 | 17,308 | 2,775 | 6,817 | 22,357 |
| 480 | 1.24 | 23,197 | 22,538 | 3,600 | 5,339 | 22,456 |
| 600 | 1.59 | 29,733 | 28,670 | 4,586 | 6,287 | 21,735 |

So it loads 2.6 million objects a second, the debt levels off, and an object takes 20 bytes of disk. Resident memory peaked at 1.12 times `--memory`.

## Traffic, at a small scale

With 30 million members, nodes of 600 MiB, and everything on eight cores with files in memory, the ceiling was 108,000 writes a second. Both nodes served 0.9 s after a kill, and were identical.
Client threads took half of the CPU, and no function over 4%. By proportion, 400,000 is about the ceiling of 32 cores, so it is unlikely to be fresh there.

## Version 0.1, on RocksDB

These were virtual machines of 8 cores and 32 GiB, one for each node. A script that was last in `28b61ec7`, `bench-scale.py`, loads albums of 500 objects: 10 short strings, a set of 49 user ids, a list of 439 one-digit ratings, and two headers.
So there are 48 million keys. **These objects are far smaller than Lumen's,** because the disks were small: the photo workload leaves about 140 bytes a write.
There was one backup, and each node had `--memory 16GiB --threads 5 --replay-threads 3`.

```sh
bench-scale.py load HOST:7000 2000000000 --start 1000000000 --connections 2
bench-scale.py write HOST:7000 2000000000 --seconds 10 --processes 8   # SADD and SET in one block
bench-scale.py read HOST:7000 2000000000 --seconds 10 --processes 8    # GET or SISMEMBER, on the primary
bench-scale.py wait BACKUP:7000 2000000000                             # after starting it
```

Albums are picked uniformly, so beyond memory nearly every request misses. In brackets is a run on other machines, before merges were put off.

| objects | 10 million | 100 million | 1 billion | 2 billion |
| --- | --- | --- | --- | --- |
| loading up to there, million objects a second | 3.2 (3.4) | 3.6 (3.8) | not recorded (3.5) | 3.5 (3.3) |
| writes a second, thousands | 393 (399) | 429 (406) | 44 (98) | 54 (74) |
| reads a second, thousands | 1,518 (1,391) | 1,443 (1,464) | 145 (286) | 123 (147) |
| the store on disk, GiB | 0.2 | 1.3 | 9.8 | 18.9 |
| the primary's peak resident memory, GiB | | 3.6 | 15.9 | 18.1 (19.8) |
| restart, seconds | 1.5 | 2.3 | 1.0 (2.0) | 1.0 (1.9) |

The 44 overlapped the end of the loading. Up to 100 million everything fitted in memory, and the script may have been the limit. The sizes on disk include the 7 to 17 million
members that the measured writes added. At two billion **an object takes 10 bytes of disk**. Filters take 1.25 bytes of memory
for each object of any size, and count against `--memory`. `abreast verify` took 76 s, and found the two nodes identical.

**A restart** is the backup's, killed under the write load and started with an empty page cache, timed until it answered a read. It replayed 0.5 to 3.4 million records.
With both nodes killed while idle, at two billion, they served after about 2 s. Version 0.1, which was measured here, then read all the keys, which took
a core for five to six minutes. Now a start reads none, and a new key costs a look at the engine's filters. The cache starts empty: in the first minute, writes ran at 17,000 a second.

**Rebuilding a backup** is here a third, empty member joining at two billion objects, under one process's writes (`--processes 1 --pipeline 16`).

| `--rebuild-rate` | until it served | writes a second before, and meanwhile |
| --- | --- | --- |
| 64MiB | 269 s | 26,000; 23,000 to 29,000 |
| 1GiB, of which the network gave 140 MB/s | 225 s | 12,000 to 15,000; 13,000 to 17,000 (its primary had just restarted) |

**A third rebuild never finished.** At 50,000 to 90,000 writes a second, the primary had under 4 GiB of disk free, and keeps log for a member in only half of that.
By the time the copy was installed the log after it was evidently gone, since the primary sent another. The new node had no room for two copies, and they went on trying.
The two above had a lighter load. Since then a copy is [brought up to date in rounds](../decisions/room.md), and a node with no room says so and waits.
That was tried on 1.3 GB of data, and not at this size.
