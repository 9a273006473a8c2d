# One miss path

**Decision.** A request that misses the cache asks the engine without blocking, even with its locks held, and goes on.
If the engine needs the disk, the request lets go of its locks and is parked. Its session gathers what the next commands
will miss, submits it all as one batch, and runs the request again. Only a request that is too much work, or has been parked
eight times, gets a thread that may block.

## The problem

In 0.1 a miss had four routes: a rehearsal before the group ran, rehearsals on read-ahead threads, a rehearsal after a failed
attempt, and a thread of its own. A transaction never read the engine with its locks held, so every cold write ran at least twice,
and one command could run 13 times. Each read that waited for the disk held a thread.

## Options

| option | why, or why not |
| --- | --- |
| Commands as `async` functions, suspended at a miss | A transaction would hold its locks across the wait, or have to validate afterwards. Not tried. |
| Dry runs before every group with a cold key, as in 0.1 | It doubles the work of the common miss, which the page cache answers. |
| Carry on past a miss as if the object were absent | One run would find all misses, but commands would see states that cannot exist. Not tried. |
| **Try in line; dry runs only after a lookup would block** | The common miss costs no second run, and a dry run is small beside a read of the disk. |

The price is that a lock may be held for a read of the page cache. RocksDB cannot tell beforehand whether a read will block, and
guesses from recent ones, so with it a lock is sometimes held for a read of the disk.

## Counts

From [the tests](../../crates/server/src/exec/misses/tests.rs), on an engine that has half of its keys at hand. Runs leave out dry runs,
of which each batch costs at most one for each command that is waiting.

| cold requests | runs | batches | lookups answered |
| --- | --- | --- | --- |
| one `INCR`, key at hand | 1 | 0 | 1 |
| one `INCR`, key on disk | 2 | 1 | 1 |
| a pipeline of 40 `INCR`s on 20 keys | 41 | 1 | 20 |
| `MGET` of 100 keys | 2 | 1 | 100 |
| a pipeline of 10 `SADD`s, each of 3 members to a large set | 12 | 2 | |

A wrong guess: that the prefetcher's hints would do for members. They name only the first, so the last row took 4 batches,
and a command with nine cold members would have needed a thread. Now all the members that a command names are looked up together.

## No survey after a start

0.1 read every key after a start, to fill the store's own filter: five to six minutes at two billion objects. Now a store that starts with data asks
the engine about every key that memory lacks. Its filter only tells `WATCH` which collections have been evicted, and takes a 128th of
`--memory` instead of a 16th; the cache gets the difference. A store that starts empty keeps the whole filter, which needs no survey.

## Limits

- The bounds (128 lookups a batch, eight batches a request) were chosen, not measured.
- A batch is cut short once its answers have a mebibyte, since they count against no budget until they are cached.
- It was not timed by itself. [Both engines](lsm-engine.md) were measured with it.
- An answer is dropped if a checkpoint reached its shard during the read, and is then read again.
