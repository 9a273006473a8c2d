# Smaller results, of builds up to 0.3.0

These were measured between 0.2.0 and 0.3.0.

## Killing the primary under load

[The example](../../examples/kill_the_primary.py) starts three nodes, adds jobs to a stream, works them off, takes locks, and kills the primary.
It then counts the acknowledged jobs that no worker got, and the locks that a second client can take.

```sh
examples/kill_the_primary.py abreast target/release/abreast
examples/kill_the_primary.py redis redis-server --stall 1     # stops the replicas for a second before the kill
```

Redis has three Sentinels that wait 2 s, `appendfsync always` and `min-replicas-to-write 1`. The application sends no `WAIT`.
Each row is ten runs on four cores of one busy machine.

| system | fault | acknowledged jobs lost | locks granted twice | writes resume, after the kill |
| --- | --- | --- | --- | --- |
| Abreast | kill | none | none | 0.6 s |
| Abreast | stall, then kill | none | none | 0.1 s; it takes no writes during the stall either |
| Redis 8.8 | kill | none | 1, in one run | 3.2 to 3.4 s |
| Redis 8.8 | stall, then kill | 12 to 300, in seven runs | 234 to 683, in every run | 3.3 s |

On both, up to about 150 jobs were delivered a second time. On loopback a Redis replica is almost never behind, which is why the plain kill rarely hurts it.

## The change feed's speed

`scripts/bench-changes.py HOST:PORT` measured one consumer on a backup, under the photo workload's writes with no reads.
Two nodes, the load and the consumer shared 8 cores of a busy machine, with the data in RAM. Each range is of two runs.

| case | records a second |
| --- | --- |
| following an offered 400,000 writes a second | all that the cluster took (402,000 and 325,000), at most 0.1 s behind the node |
| catching up from the log's files | 1.0 to 1.4 million |
| the same with `COUNT 1000` | 650,000 to 670,000 |
| the same with `COUNT 100` | 140,000 |

At 200,000 writes a second, 99% were acknowledged within 6.4 to 9.0 ms with a consumer and a [follower](../../docs/operate/archives.md#restoring-to-a-point-in-time), and within 7.9 to 8.4 ms without.

## The speed of imports and exports

These figures are for a primary, one backup and the import together on eight cores, with nodes of 8 GiB and all files in `/dev/shm`. Each range is of two runs, and an import's time includes checking the file.

| data | import, keys a second | export, keys a second |
| --- | --- | --- |
| 10 million strings of 32 bytes | 2.3 to 2.7 million | 2.1 to 2.2 million |
| 5 million keys: half hashes of three fields, and half with deadlines | 860,000 to 890,000 | 1.6 to 1.8 million |

The import used under 80 MiB of memory. It holds each member whole, so members of many MiB take more, and so does a consumer group with millions of pending entries.

A backup with a `--memory` of 256 MiB exported 795 MiB, with collections of 1.5 million members, and had at most 259 MiB resident.

Following keeps the source's order, so it uses one of the primary's threads. In one run each, it caught up with a million commands at these rates a second:
1.3 million `INCR`, 510,000 `SET` with an expiry time, or 85,000 `ZINCRBY` on one large sorted set.
If the lag keeps growing, move at a quieter hour.

## The speed of following and restoring

These figures are for about 8 million writes of [the photo workload](../../docs/develop/benchmarking.md), at 105 bytes each in the archive, on 8 cores of a busy machine. A restore's time includes its last checkpoint and the digest.

| task | result |
| --- | --- |
| following 400,000 writes a second | a tenth of a core, and 56 MB of memory |
| `check-backup` | 2.7 to 3.0 million records a second |
| `restore --memory 6GiB`, into RAM | 1.3 to 1.4 million records a second |
| the same, onto a shared disk | 1.0 million |
| `restore --memory 1GiB`, into RAM | 0.95 million |

## The pause in a rolling upgrade

In [the test of a rolling upgrade](../../crates/abreast/tests/contract/rolling_upgrade.rs), no client waited more than 80 ms between two replies. It goes from the real last release, with three nodes on one machine, data in memory, eight writers and a reader, and fails at 1 s:

```sh
cargo test --release -p abreast --test contract rolling_upgrade -- --nocapture
```

## The generator's own limits

A thread with under 10,000 requests a second sends each when it is due, about 0.05 ms late. A busier
one sends and reads once every `--tick-us` (500), which adds up to a tick at each end of every latency.

| traffic | the generator's µs of CPU for a write with its reads, the kernel's included | writes a second for each of its `--threads`, by default |
| --- | --- | --- |
| pipelined, two reads a write | 7 to 9 | 70,000 |
| the same, with one backup's reads | 4 to 5 | 70,000 |
| `--pipeline 1`, which takes two system calls a request | 35 to 50 | 15,000 |

The default number of threads follows from the last column and the peak rate of a burst. Once they would take a third of the cores, each thread is given more. They never take more than half.
