# Serving connections in rounds

**Decision.** Each client thread is [one epoll loop](../../crates/server/src/net/worker.rs) that visits its ready connections in groups. It [sleeps between rounds](../../crates/server/src/net/coalesce.rs) when
many connections are busy, and connections [move](../../crates/server/src/net/balance.rs) so that few threads are. This replaces a Tokio task for each connection.

## The problem

With 2,000 connections that do not pipeline, a write and its reads cost the primary's client threads 41 µs, against 15 pipelined. The kernel had 14 of those and the event loop 5. The rest was the
same code as ever, run cold: each request woke a thread, and waited for its keys' memory alone. [Earlier attempts](../measurements/many-connections.md) had left moving connections untried.

## What each part gains

The client threads' µs a write, with its reads. A primary and one backup with eight client threads each, and the load, on eight cores; data in `tmpfs`; one run of 4 s each, in turn.
The rest of the machine was overloaded, so expect 10% of noise.

| | pipelined, 100,000 a second: primary | backup | 2,000 unpipelined, 30,000: primary | backup | the load's own |
| --- | --- | --- | --- | --- | --- |
| a task for each connection (`b7ed51c`) | 14.5 | 4.2 | 57.6 | 21.7 | 50 |
| rounds, with one prefetch for a group | 12.9 | 3.6 | 56.1 | 20.4 | 52 |
| and sleeping between them | 13.4 | 3.8 | 43.4 | 19.2 | 41 |
| and moving connections | **11.7** | 3.7 | **39.7** | **16.2** | **38** |

So the loop alone gains little: at these rates a round has one request. It is sleeping and moving that fill the rounds. The sender gains too, since waking a thread on another core was its cost.
With four threads at 40,000, unpipelined, all three took the primary from 37.6 to 27.3 and the backup from 16.9 to 9.9. The price is about 1 ms on the median acknowledgement, under such loads only.

## Ten thousand connections on one machine

250,000 writes a second over 10,000 connections that do not pipeline **is not shown to be fresh.** Four nodes and the load on eight cores, at 40,000 a second, spent these µs on a write, in all their threads:

| | the load | the primary | each backup | together | acks' p99, ms |
| --- | --- | --- | --- | --- | --- |
| `b7ed51c` | 56 | 49 | 24 | 178 | 261 |
| rounds | 49 | 38 | 17 | 137 | 43 |

At 62,500 both were overloaded, at 124 and 122 µs. At that cost 250,000 needs 30 cores, about half of them for the two ends of loopback TCP. Four tries on 32 cores, at 200,000 and 250,000, all failed, while the host took 30% of the machine.

## TLS handshakes

A node that shares its machine had four threads for handshakes on 32 cores, and a small one two. It now has up to half of the cores. 10,000 clients that connected at once, to an RSA-2048 key, were all served in 9.3 s before, and in 4.7 and 3.5 s after
(`scripts/bench-reconnects.py`). Its Python clients run on the same cores, so that is an upper bound.

The next guess was that asyncio, which takes 256 KiB for each client, was most of that. Plain sockets took 8.7 and 9.5 s on eight cores where it took 13.4, and 3.0 to 3.3 s on 32.
A profile then showed the rest: this machine's OpenSSL offers P-384 first. That doubles the node's cost and quadruples the clients'. With X25519 the same eight cores took 2.7 and 3.0 s.
The lobby itself is under 1% of the node's time, so it was left alone.

- The node could refuse P-384, and such clients would then offer another. That would shut out those that allow nothing else.
- `aws-lc-rs` should be quicker than `ring` at both P-384 and RSA, but needs more to build. It was not tried.

## Choices

| | chosen | not chosen |
| --- | --- | --- |
| a connection is | a state machine, with futures only for rare waits: the disk, a thread, an election, a check of the clock | a task that yields between reading and running. It needs no rewrite, but its socket and timers belong to one runtime, so it cannot move |
| TLS | rustls, driven directly | |
| who moves | connections that have just had input, in proportion to the load that should go | a hash over a varying number of threads, which balances 64 unequal connections badly and moves idle ones |
| when threads merge | when their *peaks* over some seconds fit in 65% of one | by the mean. A burst each second would then move thousands of connections just as it began |
| threads that may block | one pool for the node, of the same total size | one for each worker, as before. Merged workers would have lost most of theirs |

io_uring was tried in a prototype, and gained nothing over the same rounds on epoll (31.9, 31.4 and 31.3 µs against 32.1, 29.3 and 33.3).

Epoll reports resets and half-closes, so the poll that each waiting connection made once a second ([B64](../bugs/064-closed-connections-keep-places.md)) has gone.

## A lost wake-up

The first version lost every wake-up that came while a request ran on a thread of its own. Such a visit found the session away, and the one that took it back skipped the work.
A mailbox wakes only for its first push, so a subscriber then heard nothing more until it sent another request. A task's `Notify` had kept the wake-up.
A review found this, and a slow `EVAL` on a subscribed connection showed it. Now a visit that skips the work is always followed by another.

## Longer rounds while cores are scarce

A round may take a third of the time between a connection's requests, in place of an eighth, once its thread waits for a core for 8% of the time that it works. It lasts 2 ms at most, or 1 ms if the thread has writes, which meet two sleeps.

Rounds of 2 ms on every busy thread were switched on and off every four seconds, in [two runs of the main job](short-disk-queue.md) at 240,000 a second, without PGO:

| change, with its standard error | on the disk | in `tmpfs` |
| --- | --- | --- |
| the primary's client threads, % | -3.1 ± 0.9 | -7.3 ± 0.9 |
| the backups', % | -6.1 ± 1.2 | -9.5 ± 1.0 |
| acks' p50, ms | +2.0 ± 0.3 | +1.7 ± 0.1 |
| acks' p99, % | +14 ± 6 | +20 ± 2 |

Acknowledgements have 20 ms and a disk that stalls, so writes were not given the longer rounds. Reads have 100 ms.
A larger part at all times was dropped on paper: a client that waits for each answer loses up to that part of its rate, and on a machine with cores to spare nobody gains.
Such clients [lost 30%](../measurements/families-against-the-last-release.md#clients-that-wait-for-each-answer) while cores were scarce, too. So the larger part now also needs connections that send at most every 4 ms.

## Limits

- Bursts and huge requests gained nothing from rounds. With one backup on eight cores, threefold bursts at a mean of 70,000 had acks' p99 at 6.4 ms before, 8.3 and 5.4 after, and 6.3 and 7.8 with moves turned off.
  `--huge-share 0.0003` at 130,000 had 12, 8 and 18 ms before, and 38, 18 and 16 after. That may be a loss, and its cause was not found. The later build also has the new write set and table, and its blocking threads took 2.6 to 3.1 µs a write, against 1.3 to 2.1.
- A rush on a node that has been lightly loaded for seconds takes up to 0.1 s to spread over all threads (in the unit test's model).
- Connections that share a thread also share its stalls: up to 5 ms for a request that turns out slow, and 50 ms for a shard's lock. More of them now do.

## Later attempts

**Connections that do not pipeline.** With 10,000 of them, four nodes and the load on eight cores, and 55,000 writes a second, a write and its reads cost the generator 46 µs and all client threads 63.
The kernel has 39 and 40 of those. So loopback TCP alone would take 20 cores at 250,000 a second. Reno in place of this machine's BBR changed the total by under 3%.

**Huge requests.** An import of 500 pictures takes about 9 ms of CPU on a blocking thread. On the viral album it reserves that album for its second run, and within a millisecond every writing connection has come to a request that must wait for it.
Three changes were switched at random each second of one run: a primary and a backup on eight cores, at 133,000 a second with `--huge-share 0.0003`, twelve seconds each.

| | writes over 20 ms | the median second's p99, ms | the primary's client and blocking threads, µs a write |
| --- | --- | --- | --- |
| as it is | 3.8% | 27 | 15.9 |
| a small write that meets a slow one polls for 210 ms, not 10, before it takes a thread | 3.5% | 31 | 14.9 |
| a write of 256 keys or more validates and encodes before it locks | 6.7% | 27 | 15.0 |
| a slow write prefetches its keys | 4.9% | 24 | 15.4 |
| all three | 4.0% | 21 | 14.4 |

None was kept: they save some CPU, and no fewer writes are slow. The rest needs a slow write that does not reserve a hot key for all of its run, such as one that runs that key's commands last, as quick ones do.

Two runs of 6 s each on those cores do not show that huge requests have got worse. At 130,000 a second, acks' p99 was 74 and 103 ms on `b7ed51c`, and 19 and 221 after rounds.
With threefold bursts and moving heat at a mean of 100,000, it was 42 and 34 ms before, and 34 and 29 after.
