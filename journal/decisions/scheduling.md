# Scheduling: reserved cores and priorities

**Decision, in force: leave threads' cores and priorities to the kernel.** Reserving cores for the primary's client threads was built (de7e9e8) and removed.
A request that meets a slow request's lock [backs off](../../crates/server/src/exec/backoff.rs) and takes no blocking thread, and client threads grow with the cores.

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

The idle class is the one to try again. It was left out because a thread without privileges cannot leave it, so late work needs threads of its own, and because a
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
