# Merges in stages, and less work for a lone header

**Decision, in force: a merge decodes and hashes a block's keys together, and picks the next with a tournament. The one writer has a short path for a key that has only a header.**
The format is unchanged. Merges save 0.21 µs a write on each node, and checkpoints 0.13. A prototype had saved 0.6 and 0.3, so **this is under half of what was hoped for.**

**Problem.** In the ninth minute of the main job, checkpoints and merges took 5.8 µs a write on each of four nodes. The cost goes with objects, not bytes, and no function had a tenth of it.

## How it was measured

One recorded log of nine million writes was replayed into a real store in `tmpfs`, with 41 checkpoints. The old and the new build ran at once on the same four cores, under `perf`, on a crowded machine.

| ns a write | before | now |
| --- | --- | --- |
| merges, in all | 1,565 | 1,353 |
| checkpoints, in all, with the [quicker digest](quick-digests.md), which is 210 of the gain | 2,909 | 2,570 |
| decoding records that are not copied, where digits are now unpacked with vector instructions | 108 | 56 |
| coding keys and short values | 540 | 521 |

## What changed

- **The keys of a block** are decoded in one loop and hashed in another. A record is decoded further only if its key has more than a header.
- **The tournament's nodes carry a set of inputs,** so one pass finds all that have the next key. Before, each key visited every input.
- **The last record of a block is lone too,** if the index says that the next block starts with another hash.
- **A lone header's key is not kept.** It was copied only to be compared with the next, and that has another hash.
- **A member is compared with the last once,** for its order and its shared prefix together.

Two later changes took checkpoints from 2,314 ns to 2,105 in one more such run, which had more and smaller ones. Part of that may be the compiler's choices.
The encoder takes all of a block's entries at once, and a deletion is tested against the oldest run's filter before the others.

The prototype was a second writer and a second merge, with raw pointers, and left out colliding keys, large values and divided merges. We changed the one that has all those, in safe code.
The vector instructions come from the `wide` crate, which has a portable form of each.

## What failed

The templates' encoder is the largest single cost. Its steps depend on one another and its branches are hard to predict, so we tried other forms on 529,000 real records. All gave the same size. [A patch](../patches/templates-encoders.patch) has them.

| ns a record | |
| --- | --- |
| **as it is** | **170 to 182** |
| digits found and fragments compared with vector instructions | 172 to 188 |
| that, and four fragments compared at once with no branch | 194 to 212 |
| a step's first 6, 8 or 15 bytes all tested at once with no branch | 207 to 262 |
| a second table that picks among the fragments that start alike, by one more byte | 197 |
| no branch at all, with all of a block's records taking each step in turn | 282 to 331 |

**The wrong guess** was that it waits. Time followed the number of instructions, at about 0.3 ns each, probably because the other thread of each core was busy. It is in the main job too.
So hiding latency gains nothing here, and only less work does.

XXH3 with AVX2, from `twox-hash`, checks a block in 57 ns where ours takes 70. That would be 10 ns a write, which is not worth a second library.

## Bursts at the disk

A run's index and filter were given to the disk in one write. Late in the main job a whole partition's filter has about 20 MB, and all four nodes finish the same merge at about the same time.
In a control with no store, four processes wrote 21 MiB each, while a fifth wrote and synced 128 KiB every 2 ms:

| written | the fifth's longest sync in each of seven tries, ms |
| --- | --- |
| at once | 53, 37, 41, 34, 37, 39, 22 |
| **1 MiB at a time, each waited for** | 5, 9, 8, 33, 7, 5, 6 |

So no write is now over 1 MiB. That grows with the store as the slow acknowledgements did, but **we have not shown that it was their cause.**
A checkpoint's eight threads also filled their buffers in step, so each run's first write now is larger by a random amount. That was not measured.
At first it could be smaller too, which cut small runs in two. On a slow disk each write waits behind a sync of the log, so that halves a checkpoint's share.
