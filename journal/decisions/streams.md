# How a stream is stored

**Decision: entries are written one by one into reusable slots, and sealed into chunks of 100. Chunks, groups, consumers and pending entries are ordered by small B+ trees whose nodes are read by exact field.**

**Problem.** A stream may have millions of entries, groups, consumers or pending entries, and no command should cost more for that. Two things in the store make this hard.

- There is no deletion of a range. Each deleted object is a write in a record of at most 64 MiB.
- A scan steps over tombstones until a compaction drops them. Queues make the worst pattern: one stuck entry, and behind it millions that were acknowledged or deleted.

## Options

Only the chosen layout was built. The figures for the others are counts of objects, not measurements.

| for | option | verdict |
| --- | --- | --- |
| entries | an object each, under its ID | Trimming ten million entries is ten million deletions, which fit in no record. Deferring them leaves garbage in a stream that is never written again. |
| | append to a chunk in place, as Redis does | Each `XADD` logs half a chunk on average: 2 KB for an entry of 40 bytes. |
| | **slots, then a sealed chunk** | `XADD` writes two objects. Each entry is logged twice, unless it has 4 KiB or more. The engine holds a hundredth of the objects, and the slots leave no tombstones, since they are overwritten. |
| pending entries | an object each, scanned in order | `XPENDING` and `XAUTOCLAIM` step over everything that was acknowledged behind a stuck entry. |
| | a doubly linked list | Three objects for each change in each of two lists, and starting from an arbitrary ID still needs a scan. |
| | the sorted set's order, with its generations | It is tied to one set for each key, and to scores. |
| | **a B+ tree with the rows in its leaves** | No scans at all. A change logs a leaf of up to 384 bytes in each of two trees. A small tree lies wholly in its owner's object. |

## What still grows

| command | cost | in Redis |
| --- | --- | --- |
| `XTRIM` | one deletion for each chunk removed | one free for each node |
| `XGROUP DELCONSUMER`, `DESTROY` | about one object for each ten pending entries, and one for each consumer | one free for each |
| `XPENDING` without a range, `XINFO CONSUMERS` | one read for each consumer | the same |
| `COPY`, `RENAME` | every object, and the tombstones of trimmed chunks | `RENAME` is constant |

`cliffs.rs` holds every other command to 30 objects and 2,500 bytes written, with 100,000 entries, 20,000 groups, 20,000 consumers and 90,000 pending entries.

## What the comparison with Redis showed

- An exact `MINID` trim in Redis can leave a node with no live entry, and `radix-tree-keys` counts it. We delete such a chunk, so the comparison ignores that field.
- Redis 7.0's `SORT` tests `errno` without clearing it. After any command that overflowed a float, it refuses good numbers. The comparison clears it first.

## Measured

The rates beside Redis, in `docs/applications.md` of `28b61ec7`, were 0.63 to 6.4 times its own at the first attempt, so nothing was tuned.

One stream was given 5 million entries, a million groups, and in one group a million consumers and 3 million pending entries. Its nodes had 512 MiB, and were restarted. One run, on a busy machine:

| command | time |
| --- | --- |
| `XADD`, `XDEL`, `XACK`, `XCLAIM`, `XREADGROUP`, a range of `XPENDING` | 1 to 4 ms, from a cold cache; 23 ms for the very first range |
| `XTRIM` of 5 million entries | 67 ms |
| `XGROUP DELCONSUMER` with 2 million pending | 0.8 s |
| `XGROUP DESTROY` with a million consumers | 8 s, in a quick build. It took 19 s when it read them in order of name. |
| `XINFO GROUPS` of a million groups | 29 s, since it reads them in order of name |
| `COPY` | refused |

**Working off BullMQ's jobs is 1.4 times Redis's rate, where the aim was twice.** A job costs the primary twice Redis's CPU, and the eight clients share the cores. No function of the streams is among the profile's first 45.
Waiting for shards' locks takes 13%. Each queue has one client, so we suspect that the keys of different queues share shards, which a script holds for all of its run. Allocation and Lua's collector take about 17%.
