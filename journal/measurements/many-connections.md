# Thousands of connections

**Problem.** With `--rate 200000 --connections 1000 --pipeline 1` on one 32-core machine, acks took 30 ms at p99, where pipelined traffic has 6.
[request-path.md](../decisions/request-path.md#thousands-of-connections) has the first attempt, naps.

All figures here are from one 8-core virtual machine, with the data in `/dev/shm`, in runs of 3 to 6 s made in turn. Its host made it up to 40% slower from one
minute to the next, so compare only within a table. Four nodes and the generator at 50,000 writes a second stand in for the large run.

**The large run is not shown to be fresh.** It was repeated only while other work shared its machine. The best tries had acks' p99 at 35 ms before these changes and 46 after, with the
generator itself 11 and 13 ms late; the others were overloaded, at 180 ms to several seconds.

## Where the time goes

| µs a write, with its reads, at 50,000 | pipelined | 5,000 connections, unpipelined | of which in the kernel |
| --- | --- | --- | --- |
| the primary's client threads | 7.5 | 24 | 13 |
| a backup's | 2.2 | 10 | 6 |
| the generator | 6.8 | 38 | 32 |

On the primary a request takes 2.15 system calls, two of them its read and its write, and 0.07 context switches. Sending is 40% of the primary's profile and 68% of the generator's:
on loopback it includes the other side's receiving. Entering the kernel is about 4%. No function of ours has over 3.3%.

Nothing waits for a free connection: the generator sends behind a write that has yet to commit, and the server goes on past it. But at 38 µs, 200,000 a second keeps the
generator's ten threads three quarters busy or more, and the machine too. Work that comes in a burst then takes several times its own length to drain.

## 1. io_uring (not built)

To find the most that it could give, a program that only answers 200 bytes with 60 was written both ways, with the same naps. The ring had multishot receives into provided buffers,
registered sockets, deferred task work, and one call for many sends. µs a request:

| connections, requests a second | epoll | io_uring |
| --- | --- | --- |
| 999, 40,000 | 7.3; 7.5; 8.5 | 7.4; 8.0; 8.3 |
| 999, 100,000 | 6.5; 6.7; 6.7 | 6.0; 6.4; 6.5 |
| 9,000, 40,000 | 9.3; 9.6; 11.4 | 9.8; 10.1; 10.5 |
| 9,000, 100,000 | 8.5; 8.9; 9.2 | 8.0; 8.4; 8.7 |

It saves 6% at best, of a cost that is half of ours, and would need a second event loop and `unsafe`. **The cost is TCP's, and not the calls'.** The primary's 7 to 8 µs of kernel time a request is this floor.

## 2. The reserve's bursts (fixed)

Two client threads that were 60% busy had acks of 12 to 19 ms at p99 in most seconds, and 3 in a few. A profile cut into pieces of 5 ms showed what ran about once a second: four threads
touching the next block of [the reserve](slowest-requests.md#1-first-touches-of-memory-fixed), for 30 ms. Nodes grow in step, so on one machine we infer that sixteen start together.

| acks' p99, ms | four threads | one | four, at nice 19 |
| --- | --- | --- | --- |
| unpipelined, 50,000 | 7.5; 10.3; 11.7 | 4.1; 4.5; 6.0 | 5.1; 5.8 |

One cannot keep up with a slow host, and at nice 19 the reserve would run out just when the cores are busy. So **there is a thread for each block that is missing,** up to four:

| acks' p99, ms | before | after |
| --- | --- | --- |
| unpipelined, 50,000 | 4.0; 7.6; 10.1 | 3.6; 3.7; 4.0 |
| pipelined, 140,000 | 4.5; 5.4; 5.8 | 3.0; 3.2; 3.6 |

It was not tried on a host that is slow to give memory.

## 3. Longer naps (not kept)

| | up to 0.25 ms | up to 0.5 ms |
| --- | --- | --- |
| unpipelined, 42,000: a backup's µs a write | 10.5 to 11.6 | 9.7 to 10.4 |
| the same: acks' p99 | 4.1; 4.4; 6.0; 8.1 | 4.3; 4.4; 4.5; 5.4 |
| 36,000, with twice the threads: acks' p99 | 13; 15; 25; 47 | 5.9; 5.9; 9.1; 21 |
| pipelined over 1,000 connections, 120,000: the median ack | 1.8; 1.9; 1.9 | **2.8; 2.9; 3.0** |

They help a crowded machine with too many threads, and cost pipelined traffic a millisecond.

## 4. How many threads

A primary with four cores to itself, one backup, and all reads on the primary:

| threads | 2 | 3 | 4 |
| --- | --- | --- | --- |
| unpipelined, 90,000: acks' p99 | 37; 41; 45 | 11; 12; 19 | 11; 14; 18 |
| pipelined, ceiling in thousands a second | 198; 207; 209 | 281; 288; 297 | 292; 296; 300 |

Four nodes and the generator on eight cores:

| threads a node | 2 | 3 | 4 |
| --- | --- | --- | --- |
| unpipelined, 50,000: acks' p99 | 3.6; 3.7; 4.0 | 4.3; 5.2 | 14; 20 |
| pipelined, 140,000: acks' p99 | 3.0; 3.2; 3.6 | 3.2; 3.5 | 3.6; 3.6 |

So a node now takes **three quarters of its own machine's cores, and a quarter of a shared one's,** as `up` already did. It takes the machine for shared if peers call it on loopback.
The share is assumed to hold for larger machines, up to 16 threads, which is the most that has [been measured](slowest-requests.md#4-the-viral-albums-lock).

## Other shapes

A like of three commands, in a closed loop, on three threads. Thousands a second, and the primary's µs for each, in one run:

| connections | 1 | 48 | 300 | 999 | 9,999 |
| --- | --- | --- | --- | --- | --- |
| the block sent whole | 3.3 | 69; 22 | 149; 16 | 169; 19 | 142; 24 |
| a round trip for `MULTI`, each command and `EXEC` | 1.4 | 39; 65 | 55; 57 | 44; 73 | 36; 94 |

Each further round trip costs about what it costs the bare program, so there is nothing to gain but by sending the block whole. With 10,000 connections to the primary, in an open loop at 70,000 a second, acks took 8.3 ms at p99.

**Not built:** moving connections between threads, so that a light load keeps to a few. That would make the number of threads matter less.
