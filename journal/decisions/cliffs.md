# Large values and long histories

**Decision, in force:** counts, pieces and the escape from tombstones are all made of plain objects, in `crates/commands/src/layout`. A long string is pieces.
A sorted set has a counted B+ tree over chunks of its order. A list is a piece table. A map, or a chunk, counts its deletions and moves its members to a clean
range of fields. The log, replay and the engine know nothing of any of it, so it holds from disk, and installs still commute.

**Problem.** In 0.1 `APPEND` to 1 MB ran 600 times a second, `ZREVRANK` in a million 140, and the head of a queue after a million pops 66. Going through the
table found more: a deadline on a long string, every count and rank, `LINSERT` and `LREM` (which logged half the list), a top ten whose scores keep changing,
and any listing, draw, copy or `DEL` of a small collection that many members had passed through.

## Options

Only the chosen ones were built. The figures for the others are estimates.

| for | option | why not, or what it costs |
| --- | --- | --- |
| ranks | counts in the MVCC table's own tree, so nothing is logged | they are gone after an eviction or a restart, and the engine does not count |
| | members inside the tree's leaves, so no tombstones | each `ZADD` logs a leaf: about 100 bytes more, on a record of 227 |
| | **counts in nodes, members as before, the last chunk in the header** | adding at the end touches no node; elsewhere, one small object a level |
| tombstones | a chunk's bounds alone | enough for a queue, but the old scores of a top ten lie between its live members |
| | rebuild a whole map at once | stalls its shard, and must fit in a record, so it needs a cap on size, above which the cliff is back |
| | **generations: by chunk in the order, by incremental rehashing elsewhere** | a move for each 4 to 8 deletions. The prefetch hints miss a map that has moved |
| strings | small pieces always | a 10 KB `SET` would be twenty objects |
| | **large pieces, cut small by the first partial write** | that write logs up to 16 KiB |
| | holes for `SETRANGE` past the end | built, and dropped: a `GET` of a 60 MB hole is work that the store cannot see, so it would stay on a client's thread |

## Measured

The main job, before and after. Bytes are from `abreast bench replay`, three million records. Rates are ceilings of 15 s, four nodes on 32 cores, three runs each.

| | before | after |
| --- | --- | --- |
| `viral`: objects, bytes a record | 3.67, 227 | 3.69, 231 |
| `uniform`: the same | 3.28, 204 | 3.28, 204 |
| `viral`: writes a second | 416,000 to 451,000 | 407,000 to 443,000 |

`scripts/bench-commands.sh` on that machine, one short run each, in thousands of commands a second. "No wait" drops Valkey's `WAITAOF`, which often stalls and so flatters us.

| | Abreast | Valkey | Valkey, no wait |
| --- | --- | --- | --- |
| `APPEND` to 1 MB | 168 to 170 | 35 | 189 |
| `ZREVRANK` in a million | 277 to 295 | 186 | 215 |
| `ZRANGE 0 0` after a million removals | 583 to 624 | 925 | 660 |
| `ZADD` and `ZPOPMIN` on a million | 47 to 75 | 35 | 134 |
| `ZINCRBY` in a million | 37 to 40 | stalled | 60 |
| `LINSERT` and `LREM` in a million | 0.021 | not reached | 0.033 |
| `COPY` of 100 members, and `DEL` | 24 to 26 | 55 | 260 |

In those runs a single draw from a churned map of 100 was at 0.27 to 0.64 of Valkey's rate, since it walked half the tombstones. Such a map is now drawn from by a seek.

### The price for the main job

Five pairs of `viral` ceilings of 20 s, four nodes on an idle 32-core machine. The other build was a throwaway that never splits a chunk, counts no deletions and never rehashes.

| thousands of writes a second | | | | | | median |
| --- | --- | --- | --- | --- | --- | --- |
| without counting | 348 | 367 | 390 | 393 | 385 | 385 |
| with | 329 | 363 | 367 | 374 | 380 | 367 |

It lost every pair, by 1.1 to 6.0%: 3.7% on average, and 4.6% between the medians. So the cost is real, and probably just within the 5% that was allowed.

### Every case beside Valkey

All 126 cases of `scripts/bench-commands.sh --millis 400`, once, on that machine. Where Valkey's `WAITAOF` stalled, a ratio flatters us, so the table gives the least.

| family | least ratio to Valkey's rate | under a half |
| --- | --- | --- |
| strings | 0.69, `GET` of a megabyte that was appended | |
| hashes | 1.00 | |
| sets | 0.59, `SINTERCARD` on churned sets | |
| lists | 1.35 | |
| sorted sets | 0.62 apart from `COPY`: ranks and counts in a churned set | `COPY` of 100 members: 0.19. Of a million: refused (see below), and now over 4 s |
| sorted sets by member | 0.91 apart from one | `ZLEXCOUNT` in a churned set: 0.45 |

`COPY` loses because Valkey logs the command, and we log the members. Its churned case was at 1.08 only because Valkey stalled.

## A second audit

About 90 commands were run on keys of a million members, whole and churned, before and after a restart, with the time and the primary's reads and writes of files noted for each.

| found | before | after |
| --- | --- | --- |
| A scan of the engine had no far end, so it went on through tombstones in search of 32 members. It could also read a huge member beyond its range. | 139 reads for the head of a cold queue | 5, on a queue that 300,000 had passed through |
| `SSCAN` and `SREM` empty a range of hashes, and most random seeks landed in it. Seeks now give up, and try elsewhere. | 316 different members in 2,000 draws from 150,000 | 1,943, from 45,000 |
| `SDIFF` looked each member up in every other set. It now reads the small ones once. | 200 tiny sets more than doubled its time | they add nothing |
| The dry run of a sorted set's `COPY` stepped over all that a rival had written to the target since its snapshot, once for each chunk. It now clears the target first. | refused after 30 s of CPU | about 4 s |

A cold `GETRANGE` was feared to read 512 KB. It read 19, since a lookup's answer is bounded in bytes too.

## Not mended

- **`RENAME` and `COPY` write every member,** at 2 to 5 s for a million. A sorted set of that size does not fit in a request's memory on a node of 2 GiB. A member is stored under its key, whose hash chooses its lock and
  its place on disk. A constant `RENAME` needs members under an id, and a transaction that locks a key that it was not given.
  The usual idiom builds the next key under the old name, so that name's place must be free at once. Every command on a renamed key would then take two attempts and
  lose its prefetch, and `WATCH` and the expiry index would have to follow the id. That is too much for one command.
- A dry run still steps over newer rows when one huge `ZADD` races with another on the same key. That was not measured.
- The first scan over a drained range of hashes pays for its tombstones: 30 to 90 ms for a few hundred thousand.

## Wrong guesses

- We first meant to give an emptied chunk's range to its neighbour. The neighbour would then have covered tombstones that it had not counted. Hence gaps.
- The fields of a string's pieces took 37 KB of the largest record, so the longest strings could no longer be set. Two tests caught it. Those strings now stay whole.

## Review

A reviewer compared over 800,000 commands with Redis over the wire, at the real sizes, on nodes of 16 and 32 MiB, across kills, restarts and switchovers. No reply differed.
Of five bugs planted in the layouts the tests missed one, a step of rehashing that parts two members with the same hash. It now has a test.
A `SETRANGE` over existing bytes logs a field for each 512 of them, so one of 63 MiB no longer fits in a record, and is refused.
