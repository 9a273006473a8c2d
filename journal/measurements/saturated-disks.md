# Saturated disks

**Decision, in force: every queue in front of a disk is bounded in time, by the speed that the disk has shown.**
[The engine's writeback](../../crates/engine/src/lsm/writeback.rs) holds 0.1 s, and [the uncommitted log](../../crates/cluster/src/primary/admission/commit_rate.rs) 0.8 s. Under heavy pressure, a tick admits at most twice the recent rate.

**Problem.** With all backups' disks capped at 3 MiB a second, acknowledgements stopped for up to 12 s, and backups refused reads. [The controller](../decisions/admission.md) was meant to slow writers evenly.

## Three causes

1. **The engine flooded the disk's queue.** It started writeback and never waited, so a whole checkpoint lay in front of the log's next sync. A sync of over 2 s makes a node count as stuck, and a primary then steps down.
2. **The uncommitted log was bounded in bytes.** Its 96 MiB are half a minute of such a disk. It was also counted only when sealed, by when a burst had overshot it many times.
3. **A share of ticks is too coarse** when the primary is twenty times as fast as the disk: one open tick admitted a second's work. A trace of one backup showed its backlog settle at 0.98, where 0.83 was intended.
   There the store coalesced two checkpoints into one set, and reached its write stall while the backlog was still falling.

## Results

January 2027, one run of 50 s each, on a shared machine with a load average of 50 to 120. Each capped node had a simulated disk of its own, of 3 MiB a second, that served writes in order.
It was a preloaded library that delays `fdatasync` and `sync_file_range`. **No real throttled disk was tried.** "Noise" is eight connections with 1 MB each in flight, of values that do not compress.

| the longest gap between acks in s; the worst backup's share of time refusing | before | 2 and 3 mended | 1 and 2 mended | **all three** |
| --- | --- | --- | --- | --- |
| backups capped, `viral` flat out, nodes of 256 MiB | 3.6; 11% | 2.8; 2% | 2.4; 5% | **0.3; none** |
| backups capped, 30,000 a second offered, 1 GiB | 37; 13% | 2.8; 15% | 0.6; none | **0.6; none** |
| all four capped, the same | 7.0; 9%, and failovers | 4.6; none | 0.6; none | **0.8; none** |
| backups capped, noise | 15; 44% | 11; 28% | 0.9; none | **1.0; none** |
| all four capped, noise | 15; none | 11; none | 1.1; none | **1.2; none** |

The rates rose too: from 12,000, 4,900 and 9,800 writes a second to 15,100, 17,500 and 18,500. In an earlier run with all three mended, the whole machine stalled for 1.5 s; then one primary lost its lease, and one backup refused for 0.2% of the time.

With *two* of three backups capped at 20 MiB a second, noise used to run on at 86 MB a second, and both refused for 89% of the time. Now 13 MB a second are admitted, and neither refuses.
One capped backup of three still falls behind alone: at 50,000 a second no write waited for admission. Neither did any on the machine's real disk, at the same rate. The cost at 300,000 was not measured.

## Options

| option | |
| --- | --- |
| one writeback at a time, on any disk | not built: a thread that loses its core would hold up all the others |
| pause background work after a slow sync | It was there already, and comes too late: the checkpoint is queued by then |
| wait for writeback on the pool's own descriptor | That would take the report of a failed write away from the next sync. So it waits on a second one |
| pressure by the age of the oldest uncommitted batch | not built: a primary admits five seconds of such a disk's work before anything is 0.3 s old |
| let the commit rate follow a straggler's slowing | In the simulation, correcting the rate for that overshot, and a backup that was 4% slower was lost. So the rate is frozen meanwhile |
| the same quota under any pressure (`28e6913`) | After one moment of pressure, a slow backup held a rising load to its own pace, in the simulation. So the quota fades out with the pressure. The five runs above, repeated with that, had gaps of 0.5 to 1.1 s and no refused read |

The quota is a token bucket, which [was rejected before](../decisions/admission.md#options) since its estimate is often wrong. Here it applies only under pressure and allows twice the estimate, so an error soon mends itself.
In the simulation, a primary that is four times as fast as its backups now carries a straggler of 4%, which it used to lose.

**Limits.** With no pressure there is no quota, so in the simulation a primary that is eight times as fast as its backups' *replay* still swings, with lags of 1.9 to 2.5 s. Under 3 MiB a second, the least window of 2 MB takes too long.
Writers wait at the gate in no order, so if clients have seconds of the disk's work in flight, some are refused after 3 s, where they used to wait for their commit.
The noise has 3 s in flight, and got `TRYAGAIN` in one of ten runs.
