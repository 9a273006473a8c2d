# A cheaper sorted set

**Decision, in force:** the nodes of a sorted set's [tree](cliffs.md) are searched and edited in their stored bytes. From format level 9, a tall tree's last node hangs from the header.
A member that moves within its chunk counts its tombstone only by a sample. Neighbours are removed in one descent.

**Problem.** A `ZADD` that missed the tail, or a `ZINCRBY`, decoded, allocated, encoded and freed every child of every node on its path, and took 7 µs under the key's lock.
Under a backlog, scores that are times arrive out of order, so a hot set grew dearer just when the primary was short of time. The aim was 1.5 µs. **It was missed:** a late `ZADD` costs 41% less, and a `ZINCRBY` 13 to 26% less.

## Measured

Two clusters of two nodes shared two cores of a very busy machine, with one client thread each, in release builds without PGO. Both got the same 500 requests in turn, and every reply was compared.
The figures are the CPU time of the primary's client thread, in µs for each request, with its parsing, commit and reply. Sets have a million members, in memory. There are three runs.

| request | before | after |
| --- | --- | --- |
| `ZADD` in order | 4.8; 4.9; 4.3 | 4.6; 4.7; 4.2 |
| `ZADD` up to 2,000 members late | 10.4; 10.7; 9.0 | 6.3; 6.4; 5.2 |
| the same, up to 30,000 | 12.2; 12.5; 10.7 | 9.1; 9.0; 7.9 |
| `ZADD` of a random score | 13.4; 13.3; 11.6 | 10.7; 10.9; 8.9 |
| `ZINCRBY` by little | 14.0; 13.2; 12.6 | 10.0; 10.0; 9.3 |
| `ZINCRBY` by much | 21.1; 18.9; 19.4 | 17.1; 16.5; 15.0 |
| `ZINCRBY` in a set of 2,000 | 7.6; 7.0; 7.4 | 6.6; 6.3; 6.3 |
| the newest 20 | 2.3; 2.1; 2.1 | 2.3; 2.0; 2.0 |
| `ZREVRANK` | 11.1; 10.3; 10.3 | 8.1; 7.7; 7.9 |
| `ZRANGE` of ten in the middle | 11.0; 10.8; 11.7 | 9.1; 8.5; 9.3 |
| `ZCOUNT` | 17.2; 16.1; 17.6 | 11.4; 11.6; 12.2 |
| `ZPOPMIN` | 15.6; 15.1; 15.2 | 14.0; 13.9; 13.5 |
| `ZADD` of 100 random scores | 904; 904; 836 | 845; 801; 745 |
| `ZREMRANGEBYRANK` of 100 | 304; 286; 293 | 283; 290; 257 |
| `SADD`, as a control | 2.8; 3.0; 2.7 | 2.8; 3.2; 2.7 |

Ranks, counts, copies and trims of sets of 100 were level or a little cheaper. The main job, an aged store and Redis were not timed.

| each change, against the one before (one run) | gain |
| --- | --- |
| nodes in their bytes, with buffers that are reused | late `ZADD` 19%, random 19%, `ZINCRBY` 8 to 18%, `ZREVRANK` 16% |
| the recent node | late `ZADD` 22%, though only the new build ran under `perf`, which cost the other cases 8% |
| walks that compare only at their ends, and count the narrower side of a chunk | `ZREVRANK` about 17%, `ZCOUNT` about 21%, inferred from two runs |
| sampled tombstones | `ZINCRBY` by little 11%. One by much is up to 4% dearer, for the descent that it tries first |
| neighbours removed together | ranges of 100: from 11 to 21% dearer than at the start, to level or cheaper |

Objects written, and the bytes of their fields and values, in a set of 300,000:

| | without the recent node and the sample | with them |
| --- | --- | --- |
| `ZADD` in order | 3.06, 51 | 3.03, 59 |
| `ZADD` up to 2,000 late | 5.98, 278 | 4.54, 197 |
| `ZADD` at random | 6, 209 | 6, 218 |
| `ZINCRBY` by little | 4, 111 | 3.12, 52 |

So the recent node costs a tall set's header 8 or 9 bytes on every write.

## Options for late arrivals

| option | why not, or what it costs |
| --- | --- |
| a tail of 2,304 members | An earlier prototype removed all the nodes' cost with it, and needed no format. But a rank or a count near the top scans the tail, and that is what leaderboards ask. |
| several chunks in the header | About 8 bytes each, on every write. Not built. |
| a last child whose count is implied | It spares the upper nodes' writes, and not their reads. Not built. |
| **the last node in the header** | One node at any size, for the last 2,000 to 4,000 members. Ranks there get cheaper too. It is a new form of header. |

A set gets its recent node at the first split of its tail after level 9, if its root has two levels of nodes. Nothing is converted.

## Wrong guesses

- *Decoding is most of a late `ZADD`.* It was a fifth. The tree's own code is now about a tenth of a request. The rest is the store's price for each object that is read or written: its tree of pages, the search of a page, and moving the page's bytes.
- *Editing bytes is never slower.* A command that removed 100 neighbours had decoded each node once, and now searched its bytes 100 times. Hence the single descent.
- *The in-order `ZADD` and the newest 20 have something to give here.* They touch no node, and gained under 5%, which is within the noise.

## What is left

A random `ZADD` still reads three nodes and writes six objects. Only a format can lower that: members in the leaves, or counts that reach the upper nodes late. Pops from the front could have a first node in the header, as the back has.
