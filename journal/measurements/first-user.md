# What the first outside tests found

**Problem.** The server had been run only by its author and the load generator. It was then read, and tested from outside, by somebody
who had not written it (`crates/abreast/tests/contract` and `clients`).

## A frozen node held the file coordinator

A test froze the primary soon after it had taken a backup back in. It was holding the coordinator's file lock, so no election could
raise the epoch, and the cluster had no primary for the 60 s that the test waited. The lock was held across two syncs, just when tests and
operators are busiest.

| option | why not, or why |
| --- | --- |
| break the lock after a time | the frozen node may wake and finish its rename, over a newer value |
| one file of appended attempts, the first valid one winning | needs framing and checksums, and a damaged last record would silently undo a swap |
| **a folder with a file for each version, made by a rename that does not replace** | chosen: the kernel does the compare-and-swap, and there is less code. Old versions must stay, at a few small files a failover |

## Overload: wait, then refuse

The primary refused writes as soon as checkpoints or replay fell behind. That suits a client that retries, but `redis-cli --pipe` and most
import scripts do not, and would lose commands.

| option | why not, or why |
| --- | --- |
| refuse at once | the above |
| stop reading until there is room | a client's timeout then turns a clear refusal into an uncertain write |
| **hold a connection's writes for 3 s, then refuse until one is admitted** | chosen: under redis-py's default timeout of 5 s, and a deep pipeline waits once, not once a command |

## Expired keys on the primary

`SET k 1 PX 5`, a pause of 7 ms, and `GET k` gave `1`: reads judge deadlines by the time of their prefix, which is a commit behind the clock.
Judging by the clock would let one position mean two states. Waiting for the log's time needs state for each request, or never ends while keys keep
expiring. So a read on the primary that finds the two times disagree runs again as a transaction, which logs the key's deletion. Other reads
pay a look at the clock, and only for a key that has a deadline.

## The Python package uses redis-py's connections, not its client

`redis.Redis` resends after a broken connection, and raises the same error whether or not anything was sent. Taking a connection from its pool
separates the two, which is the whole difference between "try the next node" and "uncertain". Whether a command reads is asked of `COMMAND`, so
there is no second table to keep.

## A small node took far more than its `--memory`

The store kept to its share, but the allocator held on to what was freed. Peak resident MiB of the primary, under `redis-benchmark` setting new
1,000-byte values, on a busy machine and at rates that varied from run to run:

| `--memory` | as it was | no huge pages | and freed memory returned after 10 ms |
| --- | --- | --- | --- |
| 64 MiB | 316 | 162 | 134 |
| 256 MiB | 647 | 450 | 338 |
| 512 MiB | 1,021 | | 583 |
| 2 GiB (4,000-byte values) | 2,103 | | |

So a node with under 2 GiB takes the last column's settings, and a larger one keeps the allocator's faster defaults. What the change costs in speed was not measured.
A node still takes up to about 80 MiB more than it is told.
