# What a failover costs under load

## The problem

The aims: at three quarters of the fresh rate, writes resume within 1 s (1.5 s after a silent fault), acknowledgements are fresh again within 3 s, and no surviving node refuses a read.
The one earlier run, on separate machines, took 10 s to be fresh, and had 101 unexplained `TRYAGAIN`s. `scripts/bench-failover.py` now measures all three aims.
[The figures of 0.3](../measurements/figures-of-0.3.md#a-failover-under-load) have the latest runs.

## Where the time goes

| part | time | can it shrink? |
| --- | --- | --- |
| waiting out the lease, or the silence | 0.55 or 0.88 s | Only with a shorter lease, which a busy machine would then miss. |
| from being elected to serving | 7 ms in the one log that was read | no need |
| etcd, if its leader and the endpoint in use were in the lost zone | up to 0.6 s more | yes: see below |
| the writes that waited | under 1 s | It is the gap times the load, over the spare capacity. |

The 10 s did not recur at a rate that was fresh before the fault. That run's new primary was losing three of its cores to its host, which may be the whole cause.

## What was mended

**Refused reads.** On an overloaded cluster, the successor answered one or two new connections with `TRYAGAIN` in each failover, between its election and its first lease. That was [B246](../bugs), which needs no slow failover. None was refused after its fix.

**A silent member of etcd.** A read waited 600 ms for it, and a swap 2 s. Reads are now *hedged*: every 100 ms without an answer the next endpoint is asked too, round and round, so a request that went to etcd's dead leader costs nothing either.
A swap cannot be hedged, since a second try would look like a conflict. It follows a read that is under 100 ms old, which costs it one more round trip.

| zone frozen with etcd's leader, 20 runs at 2,000 writes a second | least | median | worst three |
| --- | --- | --- | --- |
| before | 0.94 s | 1.10 s | 1.36, 1.47, 1.51 s |
| hedged | 0.89 s | 0.98 s | 1.08, 1.10, 1.35 s |

## Wrong guesses

- That the swap's 2 s would show as failovers of 3 s. None did. A poll has usually met the dead endpoint first, and the next node in rank stands 150 ms later.
- That the slice of the scrub which each epoch begins with delays freshness. With `--scrub-slice 1MiB` and with the default, three nodes at 55,000 a second were both fresh after 1 s. The default had two late seconds afterwards, in one run each, which is within this machine's noise. It was left alone.
- That admission's slow start holds a new primary back. No node logged that it held writes back, at up to 130,000 a second.

## Runs that say nothing, and what was not measured

At 35,000 and 70,000 a second, while compilers loaded the machine's other cores, no second was fresh even before the fault. Writes still resumed after 0.55 to 0.90 s. Two silent faults took 4 s to be fresh, and after two kills it never was.

Nothing was measured with a real distance between the zones.

## At 27,500 and at 180,000 writes a second

At 27,500, on eight cores and a RAM disk, every fault met the aims twice: writes resumed after 0.55 to 0.93 s, and were fresh after 1 or 2 s. That load did not resend uncertain writes.

At 180,000 with `--once`, on `23b7434d` without profile-guided optimization, three faults met them with nothing changed, and with no time to spare. A new primary served 7 to 14 ms after its election.
It then took up to 300,000 writes a second, so the backlog lasted about twice as long as the gap. The fourth run says nothing of freshness: its cores waited 341 s for the host's, and it was seconds behind before the fault.

In three of the four runs the seventh and eighth seconds after the fault were slow. A merge at that size of the store, or the scrub's slice that each epoch begins with, may be why. No run without a fault was made to tell.
