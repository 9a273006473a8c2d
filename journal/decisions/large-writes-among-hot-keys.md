# Large writes among hot keys

**Partly in force.** A large block now [takes the hottest key last](hottest-key-last.md), in a step of its own.

## The problem

With 90 imports and deletions of 500 pictures a second among 300,000 small writes, acknowledgements had a p99 of 0.2 to 1.6 s, and three of eight client threads were idle. Counters in the locks showed a convoy.

1. An import on the viral album always lost its optimistic run. It then reserved the album for the whole of its second, 13 ms.
2. Every large write locked 30% of all shards for 2.5 ms, to validate, encode and install. Two small writes in three met one of those shards.
3. A small write that had waited for 10 ms took a slow thread, lest it starve. There it lost its own optimistic run, and reserved the album in its turn. So 90 large writes a second made 600 slow attempts.

The way to that thread led through polling, a global count of overtakers, a semaphore of seats and a table of lines, each of which had mended the last: B379, B512, B578 and B643.

## What was done

**One queue.** Slow writes and the quick requests that they hold back stand in one queue, in the store, and are woken through a `Waker`.
A quick request reserves nothing and takes no thread. It cannot starve, since no younger slow write gets its key until it has had its turn.
A slow write waits on its thread for no longer than it has worked. Then it gives the thread up and keeps its place, so waiters cannot use up the threads, and there are no seats.

**Busy keys last.** A block that has a key with uncommitted writes skips the run that it would lose. It reserves its cold keys and runs their commands, and only then reserves the busy ones and runs the rest.
A key is busy if one of the last 16,384 records has written it. That needs no list of hot keys. It is counted in records, because a reservation that stops a hot key's writers would otherwise make the key look cold to the next block.

**Leftovers.** A slow write of 64 keys or more locks its shards only to take its position. It then marks them and unlocks them, and whoever comes to one first installs that shard's share.

**Checking without locks.** The three above left the second cause in place for any block *without* a hot key, which is four in five. It kept its optimistic run, and checked that under the locks of all its keys: 2.4 ms of cache misses, in a profile.
A write of 128 keys or more now reserves them when its run is over, and checks them with no locks, as one of 32,768 always did. A large block also prefetches its keys in groups before it starts.
On four busy cores, with 25 such writes among 25,000 a second, acknowledgements' p99 went from 36 and 45 ms to 25 and 30, in turn. The slow threads' time fell by about an eighth, with the generator's as a control. The two changes were not timed apart.

## Options that lost

A throwaway prototype had measured these on a quiet 32-core machine, three runs each, at that load.

| prototype | acks' p99, ms |
| --- | --- |
| as it was | 208; 801; 1,595 |
| a small write polls for 100 ms before it takes a thread | 65; 147; 71 |
| a block runs its hot commands last, under the locks of all its keys | 36; 84; 40 |
| the same, with only the hot shards locked, and the other keys installed one by one before the position is published | 20; 21; 21 |

| option | why not |
| --- | --- |
| Run the hot commands under the hot shards' locks | An import has a thousand of them. Readers would wait for all, and the commands could not wait for the disk or be of any size. A reservation has none of these limits, and needed no second kind of run. |
| Hold back publication until the install is done | It would stall the driver, or every later write's reply. Every transaction would also have to check the keys that it has only read against the reservations. |
| Unlock the shards one by one, the wanted ones first | The prototype of that had 80 ms against 44. A holder that loses its core still has them. |
| Skip the first run of any job that is sure to lose it | A script that runs away would then hold a hot key for all of its CPU time. Today it holds nothing. |

## What is left

- Later, [the hottest key was taken last](hottest-key-last.md), in a step of its own.
- A block with `WATCH` or a script, or of over 1 MiB, and a single command with many keys, still reserve a hot key for the whole of their second run.
- A record of 32,768 writes or more is installed under its locks as before, since one shard's share may be too much for a client's thread ([B119](../bugs/119-large-commit-holds-its-locks.md)).
- A block reads the time once, before it has its busy keys. If it sets or tells a deadline and has taken over 50 ms, it runs again with all its keys, lest it tell more time to live than an earlier write has given.

## How it is checked

`contract/serial_order` has clients pipeline small and large blocks, scripts and single commands, with deadlines, `WATCH` and `ONCE`, while others read every node. It then runs them all on a model in the log's order, and compares every reply. One run has switchovers and kills.
