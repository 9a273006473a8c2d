# A recorded check for the promises since 9608effa

**Problem.** The list of promises had 47 new rows, and for 32 of them no check ran on real nodes that fail under load. Current reads, readers, regions, brief leases, jumps of position, buckets and fields' deadlines had been tried only in the simulator, in short tests or by hand.
A model that wrote none of that code made `tests/promises/current_check.py` from the manual. [The release's runs](../measurements/promises-0.4.0.md) have its results.

## The workload

| option | why not, or why |
| --- | --- |
| add current reads to `promise_check.py` | Its model replays every block in a real Redis 7.0, which has no deadlines on fields. It also assumes that no acknowledged write is ever given up, and a promotion does just that. |
| extend `abreast-check` | It already judges plain current reads, but sends no scripts and has no cache. Regions would need a second etcd and a delayed link there, which the Python test bed has. |
| **writers whose state is a function of their last write's number** | Chosen. Any read of a writer's keys then gives a range of such numbers, so linearizability, whole prefixes and exact restores are comparisons of integers. It judges 335,000 requests in 17 s. |

- **A loss ends an era.** After `accept-loss` or `region promote`, new writers use new keys. The old ones' last numbers say exactly what was given up, which is held against the position and the time that the command printed.
- **A writer stays with each node,** so a second primary is written to at once. Its tokens also show whether a refused write took effect.
- **Some readers ask for no current reads.** They are the control: in every run, hundreds or thousands of their answers fail the rule for current ones.
- **The far region is a second bridge,** behind one relay that delays frames by 40 ms each way. Delaying each far node by itself would have put them 160 ms from each other.
- **`seem_dead` drops the primary's packets with one rule, and then resets the others' sockets.** Cutting link by link takes about as long as a brief lease, so the reset would come too late to test anything.
- **The memory bound has no allowance for clients here,** which is stricter than the manual. The older check allows at least 384 MiB, which hides any fault in a small node's caches.

The judge is tested on 40 doctored copies of a record. Only `current` has also been seen to fail on a program with a real bug.

## What it found

**[B756](../bugs/756-ping-overtakes-an-invalidation.md), in its first run.** On the primary, a `PING` could overtake the invalidation of an acknowledged write, in 48 of 7,734 answers from the cache.
An earlier tester had tried caches by hand, and they had held. The bug needs a read between a write's position and its commit, and another write behind it.

One more answer in 19,000 missed a write that another client had only read. The manual's two pages disagreed on whether that is promised, and I loosened the judge to the weaker one.
That was the wrong way round. The hole was closed ten minutes later, and the judge is strict again.

## Mistakes of the check itself

- It ran `accept-loss` 2 s after the empty nodes had started, and was told that the cluster could go on without a loss. An election was still running. It now waits until `status` asks for the command, as the runbook says.
- Two of its archives with `--keep 1s` could overlap, and delete each other's. It now takes one at a time.
