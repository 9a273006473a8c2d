# Cliffs under load, at 9608effa

*What came of it:* [who gives way](../decisions/who-gives-way.md).

**Method.** Six cores of a busy host (load 20-160, steal 0-20%). Four nodes and a real etcd, unless said. Data is in tmpfs behind a shim that models
a disk (sync time, stalls, one queue with a bandwidth); only `beyond` used the real disk. Links go through a proxy; loss is by nft. The closed-loop ceiling was
112,000 photo writes/s on a new store, and roughly 70,000 once past `--memory 1GiB`. Most scenes ran at 15,000-60,000, with the control in the same run.
All figures are measured; [n] is the number of runs. The remedies are proposals: none was built.
The generator gave no wrong answer in any run whose summary was read. Names such as `thin_backup` are those of scenes in a rig that was not kept.

## Cliffs, by harm

### 1. One backup with a slow disk stalls every write, for 30 to 60 s
Scenes: `thin_backup`, `thin_long`, `thin_photo`.

| load; one backup's disk | control p99 | with the fault | for | refused |
|---|---|---|---|---|
| 2,500/s x 8 KB; 35 MB/s of ~55 [2] | 12-17 ms; that backup *killed*: 17 ms | p99 8.0, 8.2 s | 30 s | 0 |
| 10,000/s x 2 KB; 35 of 59 [1] | 7.5 ms | up to 14 s | 28 s | 41,955 |
| the same; 40 of 58 [1] | 11 ms | up to 36 s; a separate light client's p99 0.1-3 s | 61 s | 3,101 |
| photo 30,000/s; 6 MB/s of 7-12 [1] | 12 ms | over 10 s | 44 s | 205,000 requests missed |

It ends when the primary gives up on the backup, and did not recur in the next 100 s. A milder fault lasted longer.
**Cause (read):** `cluster/src/primary/admission/straggler.rs` prices a straggler in lost rate (15% for good, 5 s of burst, gate closed up to 87.5%, probe after 60 s).
That suits a closed loop. With arrivals that do not slow down, every lost write queues. backpressure.md gives the 5 s, not the latency. The target is "slows nobody".
**Remedy:** budget a straggler in writers' delay (say 10 ms); past it, let it fall behind and take it out of the read pool.

Related: **two backups short of CPU** (`cpus`, `sick backups`) [2]: goodput 65-70%, p99 over 10 s, for as long as it lasted (20-27 s). Killing one of the two restored
full rate and p99 13 ms within 2 s [1]. The median backup always counts (`admission/mod.rs`), by design; an option to prefer writes while one backup keeps up would remove it.

### 2. A sick primary keeps its role
Scenes: `cpus`, `sick primary`, `disks`, `links`, `sick_link`. Control: p50 2-4 ms.

| only the primary has | result | watched for, with no handover | `status` |
|---|---|---|---|
| 40-50% of the CPU it used (quota), or runs 5 ms in 20 [4] | goodput 48-58%, p50 3.5-8.4 s. A manual switchover: p50 3-5 ms [3] | 20-26 s | no trouble |
| a link with about 60% of the bandwidth needed [2] | goodput 63-70%, p99 7 s and rising | 20 s | "Holding writes back" |
| disk stalls of 450 ms every 2 s [4] | p99 430-480 ms; a third of writes slow at 60,000/s | 20-30 s | no trouble |
| disk stalls of 200 ms every 2 s [2] | 10% of writes slow, p99 200 ms | 20 s | not asked |
| fsync 15 ms [2] | p50 28 ms; 96% miss 20 ms | 12 s | not asked |
| 50 ms to its backups [2] | p50 53 ms; all miss | 12-15 s | no trouble |
| 5% packet loss [1] | p99 75 ms, lag to 920 ms | 15 s | not asked |

**Cause (read):** handover is a list of ten named faults (`replication/src/node/handover/reasons.rs`); none is CPU or bandwidth. Stalls fall between two rules: `SlowLog` must hold for 3 s on end
but `SyncTimes` remembers 1 s, and `Hanging` counts only syncs over 0.5 s.
**Remedy:** one rule on the outcome: writes have been slow or queued for some seconds, and this node's run-queue wait, sync tail or link is far worse than a backup's. At least a `Trouble:` line.

### 3. One bulk writer sets everybody's latency
Scenes: `bulk`, `share`, `bulk_free`.
When the disk is the limit (60-100 MB/s), one pipelining connection takes the application's p50 from 2.6-4 ms to 650-705 ms [3], for as long as it runs. With 64 x 100 KB in flight: 149 ms [1].
With unlimited disks it is 8-23 ms [1]. Reads stay under 20 ms at p99 in the median second with limited disks. (`bulk`'s "lone SET" of 5 s is the probe's own queue: ignore it.)
**Cause (read):** one gate for all connections (`service.rs is_gate_open`), no pressure until 0.53 s of log is queued (`admission/mod.rs tick`), one FIFO log.
**Remedy:** aim the log's queue at a delay of 10-20 ms, and give each connection a share of uncommitted bytes, holding the heaviest first.

### 4. Mass expiry and FLUSHDB compete with clients at full speed
Scenes: `expiry`, `expiry2`, `flushdb`.

| scene | control | during the sweep |
|---|---|---|
| 3 M keys, load at half the ceiling [2] | 2% of writes over 20 ms | 94-98%; slowest 1.9-2.7 s |
| 3 M, 25,000/s, each node on its own cores [1] | p99 13 ms | 708 ms for 16 s; mean admission wait 168 ms; lag 0.7-1 s |
| 5 M, 50,000/s (near the cores' limit) [1] | p99 8 ms | goodput 65%, p99 over 9 s, for 36 s |
| FLUSHDB of 5 M, 50,000/s [1] | p99 9 ms | 192 ms, still going after 20 s |
| 3 M, only 5,000/s [1] | 0% slow | 3% slow: **mild with spare cores** |

**Cause (read):** `server/src/exec/expiry.rs lap` does not pause while there is more; `wait_for_admission` admits it like a client. It runs until backups lag, and the gate closes on all. `databases.rs` is the same.
**Remedy:** pace both through the governor, and stop them at the first sign of pressure, before clients are held.

### 5. Overload: goodput holds, but by default nobody is protected
`overload2 1.5`, `overload2 3`, `overload2 3 shed`. A client at 45,000/s (p99 6-10 ms) and a second that adds the excess for 20 s.

| offered | total goodput | first client's p99, median second (worst) | fresh again after |
|---|---|---|---|
| 120,000 [1] | 79,000 | 3.6 s (over 9) | 7 s |
| 240,000 [2] | 72,000; 91,000 | 2.5; 3.4 s (5.3; 6.4) | 9; 7 s |
| 240,000 with `--max-delay-ms 500` [2] | 61,000; 110,000 | 63; 331 ms, 0.3-0.8% of its requests refused | 2; 1 s |

The host's speed changed between runs, so goodput with and without shedding cannot be compared. A lone SET took 71-86 ms, a lone GET 4-12 ms; backups lagged 0.7-1 s.
In one of the two plain 3x runs a backup refused 22,600 reads as stale (three backups shared two cores). With a one-core primary (`overload 50000 1.5|3`) recovery took 18 s [2], and its control was not clean.
The queue is in sockets and the client; the generator's own limits (10 s, 250,000) bounded it, so these are lower bounds. **Remedy:** shed by default, with an opt-out for bulk loads.

### 6. Held-back writers burn the primary
Scenes: `crowd_held`. 8,000 waiting connections: 1.8-2.0 cores, against 0.22 for the same writes on 80 [2; control 1].
With 10,000 that resend when refused, GET p50 on the primary went from 0.2 to 17-19 ms [2], and a light client had 29% of its writes refused [1].
**Cause (read):** each polls every 5 ms (`OVERLOAD_POLL`, `net/link.rs`). **Remedy:** a queue of waiters that the gate wakes.

### 7. A node's first connection storm costs a second
Scenes: `storm`, `first_storm`. 10,000 connects within 120 ms: 19-50% wait over 1 s [3]; none if the node has had as many before [3].
That first time is the failover. Redis 8 overflowed in all four of its storms. **Cause (inferred from that test):** the descriptor table's growth stalls the accepting thread. **Remedy:** grow it at start.
With no spread at all, the grown table overflowed too in 2 of 7 tries, so the one accepting thread is the next limit.

### Smaller, one run each unless said
- `ZREMRANGEBYRANK` of 1 M from a 4.8 M set beyond memory took 6 s; others' writes then waited up to 1.9 s and backups lagged 1.8 s, near refusal (`bigkey ZADD`; a second trim followed at once). In memory, 2 M cost others 235 ms, against Redis's 1 s (`trim`).
- Random-score `ZADD` into millions: 0.37 of Redis, and falling with size (`zrandom`).
- 1 MB values: 151 MB/s, 0.46 of Redis, with 3.1 disk bytes a byte. 10 KB: 114 MB/s, 1.5 of Redis (`values`).
- A backup with slow *syncs* or a lossy link is logged as "replay is behind: give it more replay threads, or check its link".
- Two backups at 50 ms fsync and etcd 20 ms away: p50 36 ms.
- The first checkpoint often gave 1-2 s of p99 at 90-180 ms; one profile shows dictionary training there (`spike`).
- A planned switchover at 50,000/s ended about 3,000 requests as "disconnected" [2]. Whether any had run is not known.

## What held

| scene (command) | result |
|---|---|
| one backup at fsync 200 ms; two at 50 ms; two stalling (`disks`) [2] | p99 7-27 ms, controls 6 and 24; that backup's lag 130-490 ms |
| one backup 100 ms away, 2% loss, half its CPU; etcd 100 ms; primary 1% loss (`links`, `cpus`) [1] | p99 5-7 ms |
| primary at fsync 50 or 200 ms (`disks`) [2] | hands over in 3.7-3.9 s |
| failover beyond memory (`failover 9 64 128 17000`, `beyond`) [2] | gap 0.6 s, p99 back at about the control after 2 s; no cold-cache effect seen |
| frozen primary, 7,500 unpipelined connections (`failover 19 1500 1 9000`) [1] | gap 1.0 s |
| rebuild of 1 GB under load (`rebuild`, `rebuild2`) [2] | 3.9 s; on 125 MB/s disks 12.8 s, p99 10 -> 15 ms |
| all nodes killed flat out, 1.27 M records to replay (`restart`) [1] | serving in 3.5 s |
| 3, 7, 15 backups at 15,000/s (`wide N`) [1] | primary sends 337, 352, 366 B a write and uses 0.42, 0.52, 0.55 cores. Lag 4, 14 ms; with 15 the four cores were full (725 ms), so that is **not judged** |
| 50,000 mostly idle connections on four nodes (`idle`) [1] | at most 4.8 KiB each (Redis 2.0), p99 unchanged. The file limit of 20,000 kept it to 14,000 a node |
| lone client, 0.3 ms syncs (`lone`) [2; Redis's write 1] | SET 0.66 ms; Redis 1.02 with `WAIT 1`, and 0.5-1 s with `WAITAOF 1 1`. GET 25 us; Redis 20-23 |
| 20 reads a write; 2,500 unpipelined connections (`mixes`) [1] | ceilings 0.38 and 0.65 of the usual |
| set of 23 M members (`bigset`) [1] | p99 under 11 ms; DEL 3 ms, no effect on others |
| backups saturated by reads (`read_surge`); verify, archive, --bigkeys (`chores`) [1] | p99 8; 21, 12, 12 ms |
| 10,000 BLPOP waiters (`fanout`) [1] | p99 5 ms |
| 524 MB stored on 128 MiB nodes, cgroup 330 MB, real shared disk, 8,000/s (`beyond`) [1] | served everything; p99 35 ms, so not fresh. No unbounded control |

Not tried: stores over about 1 GB, runs over 4 minutes, TLS, zones.
