# Waiting for a hot key's lock

## The problem

In the main job's ninth minute the primary waited 2.8 µs a write for locks, mostly because a holder had lost its core. Its waiters spun and yielded for a millisecond, so their cores never looked idle, and the kernel had no reason to move the holder to one.

A hot key's newest version is never committed, so every read of it took the lock too, and waited for whole transactions. With 60% of the traffic on one album, readers spun for 0.9 cores.
A prefetch only tries the lock. So it mostly failed on a hot collection, and what it would have looked up in the engine was then looked up by the transaction, under that lock.

## What was done

- **A hot shard stays open to readers while a transaction's commands run.** The transaction shuts them out only to take its position and to install, or to cache what it has read from the engine. Until then it has changed nothing, so no rule about readers had to change.
  Cold shards are still taken whole at once. That is one atomic operation less, and their readers are not waited for with a hot lock in hand.
- **Waiters spin while the lock changes hands, and nap once it has stood still for 40 µs.** Nobody wakes them, so an unlock is never a system call. A transaction that has other shards in hand lets go of those first.

## Numbers

Both builds ran at the same time on the same five cores, each with a primary of four client threads, a backup and the generator, at their ceilings. So holders lost their cores all the time. They were `quick` builds, on a new store, for 6 s.

| the viral album's share | client threads, µs a write: before | after | reads' p99, ms: before | after |
| --- | --- | --- | --- | --- |
| 20% | 12.3; 12.8 | 11.4; 12.3 | 139; 142 | 132; 110 |
| 60% | 17.9; 19.5 | 15.8; 17.5 | 177; 149 | 113; 111 |

At 30,000 writes a second, where there is next to no contention, they cost 24.8 and 25.0.

## Giving up the core between connections

A backlog keeps a client thread from ever sleeping, so it loses its core at a tick, wherever it then is. In a trial it yielded every 0.5 ms, between two groups of connections, where it has no lock.
In three pairs of 6 s at the ceiling, on five cores that were short of time, waits of over 0.1 ms then took 1.4, 2.0 and 2.0 s in all, against 4.1, 4.9 and 5.3. The rates differed threefold from run to run, and showed nothing.
It is not in, since a yield may hand the core to a thread of the idle class. It needs a run on a quiet machine.

## Options that lost

These were judged by reading, and not built.

| option | why not |
| --- | --- |
| Follow a header's older versions without the lock | A link names a chunk by its number, in a table that writers change. Members would still need the lock, since their pages are edited in place. |
| Go on to another connection while the lock is taken | Each comes to the viral album within about five requests. |
| A lock of our own, which a plain store releases | It saves one atomic operation a shard, and needs `unsafe`. |
