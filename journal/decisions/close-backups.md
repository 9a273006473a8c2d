# Writes are left to a backup only once it is close behind

"Caught up" meant "has the log as far as it went when they connected". That is what trust needs, and says nothing of how long a write would wait.
It caused [B353](../bugs/353-second-zone-stops-writes.md) and [B389](../bugs/389-zones-warning-ends-early.md).

A log is *close* if it has all that was committed a second ago (`node/trail.rs`). It is asked for wherever one backup is to take over from others:

- zones that come into force for the first time;
- `member remove`;
- an unhealthy backup that is to stop counting;
- the nominee of a handover, before writes stop for it;
- the `Zones:` line of `status`, by each node's own word.

If a backup falls back after writes have begun to wait for it, it stops being close, and the others count again. So the wait ends within about two seconds.

## Rejected

- **A number of records or bytes.** It would be too strict on a quick link and too loose on a slow one.
- **A few heartbeats.** A distant zone with a slow disk would never come into force under load, which costs more than a second's wait.
- **Keeping a laggard out of the sync set.** It does no harm there, and can take over without etcd if the others fail.

## A stale count

A lead of the review was that `peer.counts` stays as it was until the next tick, after a swap has been sent. That was real, in the simulator.
With zones a, a, b, the removal of b's member let it confirm writes for up to 10 ms after the swap that drops it. If the primary's disk was lost before its neighbour had them, they were gone.
The primary now decides again as it sends the swap. `the_last_member_of_a_zone_saves_no_write_once_the_swap_that_drops_it_is_sent` fails with the old rules (`CountUntilTick`). It was not staged on real processes.
