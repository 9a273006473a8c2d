# Scheduling: reserved cores and priorities

**Partly in force.** The share of memory that it leaves to the page cache has gone to [the run cache](run-cache.md).

**Decision, in force: checkpoints and merges run in [the idle class](#the-idle-class) under load. All other cores and priorities are left to the kernel.** Reserving cores for the primary's client threads was built (de7e9e8) and removed.
A request that meets a slow request's lock [waits in a queue](large-writes-among-hot-keys.md) and takes no blocking thread, and client threads grow with the cores.

**Problem.** A client thread that is preempted with a hot key's lock stops all the others. In a prototype, a core for each had taken p99 from 86 ms to 10, with the
load generator kept off those cores. A real node cannot confine other programs.

All figures are of four nodes and an unconfined generator on one 32-core virtual machine, with Linux 7.3, in runs of about a minute. None is of ten minutes.

## Reserved cores, in whole runs

Every node kept off the same eight cores, except the client threads of the primary. Three pairs, `--memory 3GiB`:

| | without | with |
| --- | --- | --- |
| 310,000 a second: p99 of acks, ms | 72, 14, 41 | 38, 30, 23 |
| 180,000 beside 14 busy loops: p99, ms | 80, 10, 10 | 10, 14, 11 |
| ceiling, thousands a second | 390, 398, 400 | 374, 364, 389 |
| at the ceiling, writes that waited over 2 ms for locks | 3.1, 2.8, 2.7% | 1.5, 2.0, 1.8% |

Lock waits fall, but the other threads have fewer cores, and the tail is no better than chance. At 310,000, six to eleven times as many writes waited over 10 ms for their commit
as over 2 ms for a lock, and none waited that long for the disk's reads or for admission.

## The other switches

These were changed from outside, in random order, every one to four seconds of 18 runs at 250,000 to 380,000 a second. Backlog carries over from one setting to the next, and in the last six runs the
host took up to one and a half cores. So the threads' waits for a core, from `schedstat`, are better evidence than p99, which no switch improved reliably.

| switch | effect |
| --- | --- |
| the reserved cores above | a fifth to a quarter fewer long lock waits |
| one client thread pinned to each of them | mostly worse than sharing them: a pinned thread cannot get out of the generator's way |
| each node confined to its share, or all kept off five cores for the load | worse, at times by hundreds of milliseconds |
| checkpoints and compaction in the idle class | the best: client and log threads waited 20 to 40% less. As many seconds were over 20 ms |
| the same at nice 10 | better in one set of runs, and not in the next |
| the same, yielding every 150 µs, or with a slice of 20 ms | no gain; the long slice was worse |
| a slice of 0.3 ms for the log's threads | they waited a third less, and lock waits grew |
| spinning 450 µs for a lock before yielding | worse |

The idle class was left out at first, because a thread without privileges cannot leave it, so late work needs threads of its own, and because a
starved thread can hold a shard's, the engine's or the file system's lock. Here its threads spent 8 to 12 cores' worth of time waiting.

## Why the machine is never more than 85% busy

Every overloaded run stops at 26 to 27 of 32 cores. There is no quota, and plain busy loops use all 32. `schedstat` shows threads waiting for a core while others are idle:

| cores busy | 18 | 21 | 24 | 27 |
| --- | --- | --- | --- | --- |
| a client thread of the primary runs, % of the time | 33 | 37 | 47 | 55 |
| and waits for a core, % | 1 | 5 | 20 | 37 |

Runs stop being fresh at about 24. We infer that this is the kernel's `SIS_UTIL`: the busier the cores, the fewer of them it searches for an idle one when a thread wakes, and from 85% on it searches none.
That was not confirmed. In one overloaded run, the idle class for background work cut the waits to 23%, and pinning the client threads or `SCHED_BATCH` did little; four or five cores stayed idle under each.
If the inference is right, the cure is fewer threads that sleep less often, as by keeping a backup's light load on a few of its client threads.

## Wrong guesses

- *The prototype's gain would survive an unconfined generator.* When the other cores fill up, the kernel presumably moves it to the reserved ones, which look idle.
- *Yielding often is a cheap, reversible low priority.* It helped the log's threads a little, and client threads not at all.
- *The generator has one costly step.* Its 9.7 µs are spread out: a third is the kernel's, and copying, the largest part of the rest, is a fifth of the whole.

## More client threads

Four nodes of 3 GiB, a quarter of the users and albums, and 290,000 writes a second offered for 45 s after 20 million, which is more than that machine could take. In three pairs, eight threads carried
241,000, 278,000 and 261,000 a second, and twelve 245,000, 280,000 and 258,000. So the default for four nodes stays at eight. This says nothing of latency below the ceiling.

## The default memory under `abreast up`

It was three fifths of the machine, and is now two. In a ten-minute run at 260,000 with 38 GB left for the page cache, which is what three fifths leaves, reads from the disk began at 540 s and reached 15,000 a second, and a fifth
of the last 30 seconds' writes were slow. With two fifths there were next to none. That first run had reserved cores and other work beside it, so this is not a pair, and nothing between the two was tried.

## The idle class

**Problem.** At 400,000 writes a second, acknowledgements were slow even in the first minute, with a fifth of the machine idle.

### Where the idle time goes

We traced the scheduler for 2 s with `perf record -e sched:sched_switch,sched:sched_waking,sched:sched_migrate_task`. A primary, a backup and the load had eight cores, at 215,000 a second, with the idle class already in use.
The machine's other cores were busy, which makes the kernel search less, so this overstates the waste at that load.

| % of the cores' time | |
| --- | --- |
| idle | 21.4 |
| idle, while a thread was queued on another core | 13.5 |
| idle, with a thread on its way: a halted virtual core is slow to wake | 4.2 |

A client thread and one of the generator's shared a core for 20 ms at a stretch. Client threads waited behind the generator (27%), each other (27%), checkpoints and merges (15%) and replay (6%).
In a longer run's worst seconds 24 to 44% of writes were slow, while a write waited 0.1 ms for locks, 7 to 9 for its commit, and not at all for admission. So they were queueing for client threads.

### Options

Each was switched during a run, in random order, every one or two seconds, from outside or by throwaway switches that are not in the history. *Waits* are the time spent waiting for a core, in % of the time running. No build had PGO.

| two nodes on eight cores, 90% busy | client threads wait | log threads wait | acks' p50, ms |
| --- | --- | --- | --- |
| as it was | 53 | 236 | 17.1 |
| checkpoints and merges at nice 19, in `SCHED_BATCH` | 44 | 207 | 10.2 |
| **in the idle class** | 21 | 100 | 5.8 |
| replay too | 22 | 91 | 5.5, with lags of 170 ms |
| eviction too | 21 | 76 | 9.5, with lags of 380 ms |

| four 1 GiB nodes on 32 cores, 77% busy, Linux 6.18 | client threads wait | log threads wait | p50 / p99, ms |
| --- | --- | --- | --- |
| as it was | 19 | 136 | 6.0 / 14 |
| **the idle class** | 13 | 106 | 5.2 / 12 |
| and a slice of 0.1 ms for the log's threads | 21 | 69 | 5.6 / 16 |
| and replay and eviction in `SCHED_BATCH` | 14 | 110 | 5.2 / 11 |
| and nice -10 for clients, the log and the load | 14 | 95 | 5.1 / 12 |
| and ten cores kept for the primary's client threads | 15 | 109 | 5.4 / 13 |

So the gain is large on nearly full cores, and small at 77%. An overloaded machine of 32 cores went from 83% busy to 86%, and carried about the same.
**A run at 85% is still not fresh.** The busiest fresh ones were at 77 to 80%.

These changed nothing that could be told from noise: waiting for a lock by spinning for 1 ms, or by napping after 0.1 ms, in place of yielding; and rounds of 1 ms for pipelined traffic.
Giving each client thread its own set of cores cut their waits by about a sixth, which was not worth another mechanism.

**More client threads feed an overload.** A thread that waits for a core counts as busy, so connections spread to all threads, and those then wait for each other's locks.
With 450,000 offered, eight threads took 13.3 µs a write and waited 26%. Sixteen took 15.0 and waited 66%. They carried 430,000 and 442,000, and with the idle class 440,000 and 436,000.
Beyond memory, at 34 µs a write, sixteen did carry 5 to 15% more when overloaded, and were no quicker below that. The default stays at eight.

### The design

[A watchdog](../../crates/budget/src/priority.rs) raises every lowered thread ten times a second, and stops all lowering for a second if one was starving. Work lowers itself where it waits for the governor, unless it is urgent or the load is light.
It is raised while it holds a shard's lock. That last rule is a precaution: lock waits were the same without it.

Beside eight busy loops on eight cores, a pair of nodes carried 60,000 a second with the idle class and without. Both had at most two checkpoints due, and about 30 MiB of compaction debt.

A process that may not leave the idle class never enters it. Separate threads for late work would not have helped it, since they cannot take over from a starved thread.

### Not shown

None of this was measured over ten minutes. The one long run that was tried was lost, because the host took 56% of that machine. So stalls of the disk in a long run are neither shown nor ruled out.
In one short run, 2 to 9% of commits took over 20 ms, for a reason that was not found. In another, the host took 8% of the cores, and a third of the writes were slow at 74% busy.

- *Wrong guess: eight client threads are the cap that leaves cores idle.* Sixteen left as many idle.
- *Wrong guess: a nice value would do.* A niced thread that sleeps often still runs a whole slice when it wakes, we infer.
