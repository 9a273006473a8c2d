# Plan, then run: the path from the input to the sequencer

**Decision: a group of requests is parsed once into a flat plan, and checked once against the lease and the clock. Blocks run from that plan, and writes are encoded straight into the log record. Each command keeps its one handler.**

That takes about 22% off a write on the primary, and 14% off a backup's reads. **Two targets were missed:** 6 µs a write (it is 8.9, without PGO), and 1.3 times that for a write with a deadline (it is 2 to 3 times).

**Problem.** A write ran about 35,000 instructions, and its profile was flat, because each layer repeated the work of the one before.
A block's commands were dispatched, copied to a queue, and listed again to be locked. A value was copied into a write set, and from there into the record. Every request read clocks several times.

## What each change gains

Client threads' µs a write, with its reads. A primary and one backup, each with six client threads and the reads of one node of four, took 300,000 writes a second of the viral workload for 4 s, with data in `tmpfs`.
The builds ran in turn, three times, on an idle 32-core EPYC. They are release builds without PGO. Seeds were new, and no answer was wrong.
A gain is the median over the three rounds, against the row above. The host drifted by 20% between rounds, so gains under 4% are uncertain.

| change | commit | primary | backup | gains |
| --- | --- | --- | --- | --- |
| before | | 12.88; 11.81; 14.35 | 3.60; 3.32; 4.00 | |
| the record is the write set | `c7b54285` | 11.93; 11.79; 13.93 | 3.48; 3.35; 4.01 | 3%, none |
| blocks run from the plan, and lock by its hashes | `7352c023` | 11.59; 11.35; 13.02 | 3.42; 3.40; 3.98 | 4%, 1% |
| lease, clock and histograms once a group | `eba62719` | 11.41; 10.97; 12.91 | 3.36; 3.28; 3.80 | 2%, 4% |
| a quicker parser and replies; a member is found once | `83dd9bfa` | 10.94; 11.04; 12.56 | 3.20; 3.26; 3.74 | 3%, 2% |
| *other work: [rounds](rounds.md), reads without locks, databases* | | 9.85; 9.98; 11.29 | 2.45; 2.44; 2.89 | 10%, 23% |
| transactions and maps are no longer moved | `069c438b` | 8.79; 9.10; 10.48 | 2.30; 2.35; 2.72 | **9%, 6%** |
| single commands lock by kept hashes; the output is prefetched; some unrelated commits | `b642afeb` | 8.43; 8.93; 9.40 | 2.24; 2.34; 2.54 | 4%, 3% |

These short runs say nothing of the ninth minute.

| the same sitting | before | `b642afeb` |
| --- | --- | --- |
| one album's ceiling, thousands of writes a second | 322; 302; 316 | 370; 363; 358 |
| pipelined `SET`, µs | 1.75; 1.72; 1.87 | 1.36; 1.70; 1.72 |
| pipelined `GET` | 0.85; 0.87; 0.92 | 0.62; 0.58; 0.65 |
| pipelined `SET … EX` | 3.80; 3.63; 4.13 | 3.34; 3.44; 3.61 |
| pipelined `INCR` of one key | 1.79; 2.29; 2.32 | 2.00; 2.01; 2.03 |
| `SET` on 1,000 connections | 13.9; 12.3; 16.0 | 13.8; 13.6; 13.6 |
| `SET … EX` on 1,000 connections | 25.0; 22.9; 25.9 | 17.9; 25.4; 20.8 |

The album's row is `bench load --ceiling --albums 1 --reads-per-write 0`. The others are `redis-benchmark` against two client threads, with a million keys and values of 64 bytes.

## The parts

**The plan** is four lists: steps, bytes, the places of arguments, and the hashes of keys. A block runs from it if the plan has the whole block, the block has only permitted data commands, and it is within the 32 KiB that never wait for memory.
If its `EXEC` has to wait, its commands are copied to the queue after all. So every pause finds the session in the same state as before, and no waiting code had to change. The queue is a plan too, and one job runs both.

**One check a group** is sound because the lease has to hold at some moment between a request's arrival and its run, and all of a group has arrived before its first request runs.
The role and backpressure are only atomic loads, so they are still checked for each request. A script, `TIME` and every other command that the server answers itself end the group, so that nothing runs at an earlier time than one that the client has been shown.

**The record as the write set.** The log allows one write of an object in a record. So an overwrite leaves garbage, and such a record is encoded again from the index.
Letting the last write win instead would have changed the format, and replay relies on order not mattering within a record.
A transaction of over 8 MiB, 32,768 writes or 4,096 members of one key moves to the compact form, since a single buffer needs twice its size in order to grow.
The 8 MiB was not measured. It was 4 at first, and was raised because the test that compares the two forms needs its loose transactions to stay loose.

## Deadlines: a miss

Pipelined, `SET … EX` costs 2.0 to 2.5 times `SET` above, and 2.8 to 3.0 times on a busier machine. Unpipelined it is 1.3 to 1.9 times.
Most of the difference is in the MVCC table. A new deadline adds an entry to the expiry index and deletes the old one, so the write changes three objects, two of them in pages of a B+ tree.

| tried | pipelined `SET … EX`, µs, on the busier machine |
| --- | --- |
| The index's pages are prefetched after the headers have come, and its key is not hashed for each write. | from 4.72 to 4.04 (one run each) |
| **Failed:** prefetch again after the wait for the check of the clock (`67820c35`). | from 3.89; 3.66 to 3.55; 3.73 |

Not built:

- *Leave the entry where it is when a deadline is put off,* and have the sweeper move it. Renewals would then cost little more than `SET`. But the sweeper would have to read every key that it meets, from the disk if need be, and a new key would still add its entry. [It was built later](deadline-costs.md).
- *Buffer each shard's changes to the index,* and merge them in bulk. Checkpoints, digests, eviction and roll-backs would all have to know of the buffer.

A connection now reads ahead during a check of the clock, which ended [B242](../bugs/242-deadline-pipeline-crawls.md).

## Wrong guesses

- *The three structural changes would give the 29% of their prototype.* They gave 8%. The prototype also did without the budget, the runner, misses and deadlines.
- *Copies of values matter.* Copies of structs mattered more. A transaction and a map have some hundreds of bytes, and each was copied at several returns and calls. Callgrind's cost of `memcpy` by call site found them.
- *The wait for the check of the clock empties the cache,* and that is why deadlines are dear. Prefetching again gained nothing.

## What is left

In the primary's profile at `069c438b`, the MVCC table and its prefetching take 26%, the kernel 14%, the commands 12%, the session 8%, locks 7%, the record 5% and parsing 4%. No function above the table has more than 2.5%.

- The album's ceiling rose by 15%, a part of it from the other work. That is 2.8 µs a write, with two hot shards and the sequencer's head changing cores.
- Hints hash a member and build its fields even if its collection turns out to be packed. Making them after the header has come should gain about 3% (an estimate).
- A block with `WATCH` locks all its keys before it runs any command, so it holds a hot key for longer. It was not measured.
- To resolve misses before locking, use `Session::plan_ahead`: there a group's keys are known and none is locked.

**Checked** by sending the same 247,000 random requests to `b642afeb`'s changes and to Redis 8.8, mostly in blocks, with long keys, deadlines, `SELECT` and `SWAPDB`. No reply differed, comparing errors by their codes.
