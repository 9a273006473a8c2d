# What a deadline costs: renewed keys keep their entries

**Decision: a key that is renewed often keeps its entry in the expiry index, and the sweep moves that entry when it falls due. Every other key still has an exact entry, and is deleted without being read.**

**The target was 1.3 times the CPU time of a plain write. Keys that are renewed many times reach it. New keys miss it, at 1.6 to 1.7, as they did before.** This amends [expiry.md](expiry.md).

**Problem.** A renewal wrote three objects: the header, a deletion of the old entry, and a new entry. Each goes through the log, replay, a checkpoint and merges.

## Figures

Each cell is the CPU time of a whole process for a write with a deadline, divided by that for a plain `SET`: the primary's, then the backup's. They are single runs of `scripts/bench-deadlines.py`,
with the `quick` profile and data in `tmpfs`. "After" is `4b2af7d6`. The first five rows had eight cores to themselves on an overloaded machine, and the others shared their cores, so differences of 0.15 mean little.
A plain write took 4.4 to 7.4 µs on the primary with 1 GiB, and 11 to 19 with 64 MiB. No run had a cold disk.

| case | memory | before | after |
| --- | --- | --- | --- |
| new keys | 1 GiB | 1.66; 1.72 | 1.67; 1.62 |
| new keys that live for 4 s, with their sweep | 1 GiB | 2.36; 2.69 | 2.38; 2.60 |
| `SET … EX`, 10 times a key | 1 GiB | 2.43; 2.84 | 1.49; 1.52 |
| `EXPIRE`, 10 times a key | 1 GiB | 2.25; 2.64 | 1.44; 1.46 |
| `SET … EX 4`, 10 times a key, with the sweep | 1 GiB | 2.53; 2.89 | 2.33; 2.55 |
| `SET … EX`, 60 times a key | 1 GiB | 2.18; 2.59 | **1.28; 1.20** |
| `EXPIRE`, 60 times a key | 1 GiB | 2.12; 2.55 | **1.30; 1.24** |
| `SET … EX 4`, 60 times a key, with the sweep | 1 GiB | 2.27; 2.53 | 2.02; 2.15 |
| new keys | 64 MiB | 1.69; 1.71 | 1.67; 1.67 |
| new keys that live for 4 s, with their sweep | 64 MiB | 2.56; 2.55 | 2.39; 2.27 |
| `SET … EX`, 10 times a key | 64 MiB | 1.93; 2.04 | 1.42; 1.44 |
| `EXPIRE`, 10 times a key | 64 MiB | 1.81; 1.90 | 1.37; 1.44 |

The keys that live for 4 s gain little. Their bursts came a second or more apart, so probably most of their renewals counted as rare.

By itself, keeping the entry (`7dda4caf`) gave 1.45; 1.52 in the third row, which is all of the gain. Prefetching a sweep's keys and encoding its record once (`5283a4dd`) shows only with 64 MiB, if at all.
[Shorter checks of the clock](clock-check-round-trip.md) gain nothing here.

## How it works

- The first renewal marks the entry as *early*, and later ones write only the header. Four more bytes in the header say where the entry is, so `DEL` and `PERSIST` still remove it. Without them, stale entries would pile up for as long as the time to live.
- When an early entry falls due, the sweep reads the header, and writes an exact entry at the real deadline. It leaves the header alone, or `WATCH`, `CHANGES` and clients' caches would see a change. A later writer therefore deletes the entry in both places.
- A writer may read the clock before a sweep and get the lock after it. It would then leave an exact entry behind, which would delete a live key. So its record is valid only before the entry's time, and the sequencer refuses it. A slow write always moves the entry.
- An entry becomes early only if the first renewal comes within a fifth of the time to live. That is by counting, and was not tuned: the mark, the move and the next renewal are six writes of the index and a read, against two writes for each renewal.

Earlier builds' entries are exact ones, so nothing is migrated. Folders of 0.2 and of `28b61ec7`, with 150,000 deadlines and 48 MiB of memory, took a minute of renewals and four kills of the primary each.
None of 1.6 million replies showed a key gone early, and both stores were empty within 0.5 s of the last deadline. The unit tests noticed three of four planted bugs, and the fourth now has a test.

**The price** is that the sweep reads each such key once in each time to live. For abandoned sessions beyond memory that is a disk read each, on up to 16 threads. A disk that cannot keep up delays the deletions, which no read shows.

## New keys: a miss

The profile of the extra cost is flat: no function has a tenth of it. Over half is in the client threads, and the rest is in compression, checkpoints and fresh memory. Only fewer objects can help, and none of these was built.

| option | why not |
| --- | --- |
| Buffer each shard's entries, and merge them into the tree in bulk. | It saves only the work on the tree, about a quarter of the primary's extra cost. |
| Have each checkpoint derive the entries from the headers that it saves. | Replay does not know the deadline that a write replaced, so every expiry would need a read. Nodes also take checkpoints of their own, so their digests would differ. |
| Have the primary gather entries, and log many as one object. | It remains the likely cure. But a new primary must rebuild what was not yet logged, from headers that a checkpoint may have taken, and a lost cancellation deletes a live key. |
| Index a distant deadline only when a scan finds it near. | It only puts the cost off, and needs a scan of all keys in every time to live. |

## An early entry whose key has no deadline

The sweep used to panic on one. Every node would have the entry, so each next primary would have stopped too.

No order of commands was found that leaves one. A header names its early entry's place, and each write that changes that place deletes or overwrites the entry in the same record.
Nor did 302,000 random commands on a real primary and backup. They mixed renewals with deletions, `RENAME`, `COPY`, `MOVE`, `RESTORE`, `STORE` forms, slow and failing scripts, `MULTI`, `SWAPDB` and flushes, on short and long keys.

The sweep now drops such an entry and leaves its key alone. That loses nothing, since the header is what says when a key expires.
