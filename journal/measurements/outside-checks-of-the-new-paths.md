# Outside checks of the rewritten paths, brief leases, field deadlines and buckets

A model that wrote none of the code tried for an hour to break the changes from `f865b7aa` to `ed09ac70`, on real processes, as they were merged.
**It found no lost write and no wrong answer.** One run missed a time limit, and a small node has become larger, and perhaps slower.

All of it ran on four cores of a machine with a load of 50 to 260, and the last two runs on one. `c1c690fa` and `b66bb664` were release builds, and the others `quick` ones.
So this is a check of logic, at a few thousand requests a second. It does not replace one at half of the main job's rate.
The new drivers are in [outside-drivers.patch](../patches/outside-drivers.patch). They are rough, need `REDIS_SERVER` set to Redis 8.8, and have not been tried on a planted bug.

## The promises, and what was run

| promise | check | result |
| --- | --- | --- |
| Saved writes survive, a read at a position has them, and nodes stay identical, whatever is cached. | `model.py` sends pipelines of about 70 kinds of command, in blocks and under `ONCE`, and compares each reply with Redis 8.8's. It also reads backups with `AT`. Nodes have 24 to 256 MiB and up to 2.7 times that of data, and the page cache is dropped. Faults: kills of one and of all, empty disks, pauses, cuts, switchovers, `FLUSHDB`. | held: 4.2 million replies in 14 runs, the next four rows included |
| Coded texts come back byte for byte. | The same after a vocabulary was learnt, with lengths at each limit (`83ebc6f2`) | held: 734,000 replies |
| Damage is never served, and the node repairs itself. | 300 spots of a running node's pool, in `model.py` and `rot.py` | held: the node was rebuilt in all runs but [one](#findings) |
| The upgrade from `9608effa` is rolling, and can be undone until it is finished. | Four nodes up, down and up again under load and faults, then `finish-upgrade` (`b66bb664`, `ed09ac70`) | held twice. Field deadlines were refused before it. |
| A restore from a bucket equals the source, and `--keep` leaves a good archive. | `s3.py`: SeaweedFS behind a relay that drops, delays and answers 503, with kills of the follower, of a copy and of nodes | held: three restores had `verify`'s digests |
| A fenced primary answers nothing, and a stall of under 0.4 s costs no refusal or election. | `fence.py`: a linearizable counter with clients that stay with each node, while resets make a live primary look dead, also just after stalls (`b66bb664`, `ed09ac70`) | held: 42 faults, 38,000 writes, 105,000 reads. Writes resumed in 0.19 to 0.28 s, and in 0.61 s just after a stall. |
| A starved primary hands over. | Stopped for half of the time, during the upgrades | It did in 5 of 7, and lost nothing. Old nodes cannot pass the probe, which may explain the other two. |
| Plain requests obey users' roles, and each observer sees a command once. | `events.py`: notifications, `MONITOR`, `commandstats`, tracking, `WATCH`, blocked pops, crossing blocks (`c1c690fa`) | held: the counts were exact |
| Wide and huge writes are atomic, and nobody reads stale members beside them. | `wide.py`: writes of 120,000 fields and of 128 to 600 keys. `hot.py`: large blocks on hot keys whose ranking changes, also through failovers (`279ca7c0`). | held: 409,000 reads, 1,900 large blocks, and no lost increment |
| An expired field is hidden from every command, never comes back, and is swept. | `fields.py`: two hashes of 40,000 fields lose one a millisecond, through kills and a held sweep (`c1c690fa`) | held: 18,000 reads |
| Import and export keep fields' deadlines. | Following Redis 8.8 through a pause and a failover, its file, and an export back into it | held: 576 hashes were equal each time |
| A node takes at most 1.1 times `--memory`, plus 200 MiB. | `rss.py`: 512 MiB, while the data grows to 780 MiB | held: 714 of 763 MiB. **Missed** at 48 MiB: see below. |

| the project's checker | build | result |
| --- | --- | --- |
| `promise_check.py --seed 7701 --heavy 4000 --memory 48 --beyond-memory 3` | `c1c690fa` | **failed `pipelines`**, and held the rest: 167,000 requests, 5 faults |
| `keyspace_check.py --seed 7702` | `c1c690fa` | held: 18,900 requests, 20 faults |
| `promise_check.py --seed 7703`, with faults of failover only | `7ba3f1a1` | held: 114,000 requests, 6 faults |
| `abreast-check fuzz --seed 7704 --short-pipelines` | `a8f0588b` | held: 5 rounds |
| `promise_check.py --seed 7705 --heavy 1000 --memory 32 --beyond-memory 2` | `52366b29` | held: 201,000 requests, but only one fault, `cold_queue`, which took the whole time |

## Findings

**Seed 7701: a pipeline of 2,000 writes of 10 KB was not answered in 60 s.** 408 of them had been applied. The same four cores were compiling, the machine was 3% idle, and the primary held writes back for 30 s of every 30.
The generator got 449 of its 4,000 writes a second. So the cause is overload, which `f865b7aa` also meets at that rate in the scene below. The seed was not run again. Seed 7705 is a lighter run, and no substitute.

**An overloaded small node takes more memory, and took fewer writes.** `ab.py` runs two clusters of three side by side, with 48 MiB, five million members, no page cache, and 4,000 writes a second offered.

| build | writes a second | at `f865b7aa` | reads a second | at `f865b7aa` | the primary's peak, MiB | at `f865b7aa` |
| --- | --- | --- | --- | --- | --- | --- |
| `a8f0588b` | 568 | 1,093 | 6,281 | 5,998 | 282 | 235 |
| `59fdca33` | 1,683 | 3,505 | 6,290 | 5,799 | 269 | 225 |
| `59fdca33` | 2,010 | 2,974 | 6,289 | 5,687 | 285 | 235 |
| `f2869b73`, by the caches' author, against a release build | 3,699 | 3,524 | 7,882 | 8,094 | 269 | 229 |

The bound is 253 MiB, and clients held under 6 MiB in the run that sampled them. The 40 to 50 MiB repeat in every pair, and the loss of writes in three of four. Neither cause is known.
The first guess was that the engine's caches take the table's memory. It led to `59fdca33`, and was wrong: they hold nothing here. Both builds are throttled by the log, with the table at its least size.

**Once, a damaged primary went on.** It logged 64 damaged runs, and `verify` failed with no digest for it. That fits the path on which a node rewrites runs from memory, but its files were not checked afterwards. Later runs of the scene all ended in a rebuild.

**A command on a bucket gives up after 5 s if it starts during an outage.** That is meant, and the manual now says so.

**`abreast backup` says only "unexpected end of file"** when its node dies. That was mended later.

## Changed fault tests

Each edit that its author listed was read, and none was found to weaken a test. Only the first was seen to fail.

| test | verdict |
| --- | --- |
| a distant primary in the simulator | It now expects one handover, on purpose. It fails with `KeepRole`, which is now part of it. |
| `HearNodeAhead` | The story is the same. The weakening now removes two rules, so it shows only that they are needed together. |
| admission's model | Stricter where no tick may be held. The one `closed_ticks > 0` is easier to meet, and its bound on lag is the same. |
| two tests of damage in `strain.rs` | They keep every line, on an engine with no run cache. Two new ones cover the mending from memory. |
| a killed copy to a bucket; B119's `members`; signatures in the crash tests and in `window.rs` | The same assertions and limits. |

## Not covered

- High rates, nodes of several GiB, checkpoints of that size, and the profile-guided build.
- `abreast-check run`, `zone_check.py` and `feed_check.py`, so zones, power losses, and field deadlines in the feed.
- Refusals on a full disk: six fillings of 3 to 8 s lost nothing, but no write was refused for space.
- Brief leases with drifting clocks. Slow disks and links as reasons for a handover, beyond what the checker's faults do.
- Two followers on one bucket, a kill during `--keep`, https, Valkey, imports key by key, and the newer stream and bit commands beyond the fuzzer.
- Whether spare client threads ever opened in the runs that allowed them.
