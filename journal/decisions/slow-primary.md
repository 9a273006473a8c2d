# A primary on a slow disk

**Partly in force.** It is now one case of [a wider rule](sick-primary.md). A primary hands over once its syncs have for 3 s been ten times as slow as a backup's, if that backup then passes a probe of its disk.
A node that has done so backs off exponentially. See [one-handover.md](one-handover.md).

**Problem.** A review of 0.1 saw a primary keep its role on a disk capped at 100 operations a second, with writes stopped for up to 5.5 s. 0.1 waited for 10 s of slow median syncs,
wanted two quick backups, and did nothing within ten minutes of any change of primary. We reproduced the kept role, and its cause was that hold-off. We did not reproduce the stop.

Each figure is one run on five virtual machines of two cores, with a slow network, at 15,000 writes a second unless it says otherwise.

| | first primary capped | the next one capped soon after | all four capped |
| --- | --- | --- | --- |
| 0.1 | handed over after 11 s | not in 24 s; the median ack took 81 ms | not run |
| 3 s, backoff, and no probe | 3.5 s | 3.5 s | **two handovers** in 90 s, there and back |
| **the same with a probe** | 3.7 s | 3.5 s | none in 150 s |
| the same, flat out with `--memory 256MiB` | 3.6 s | not run | not run |

With the probe, the longest gap between acks across the handovers was 243 ms.

**Wrong guess:** that comparing syncs is enough to tell when all disks are slow. With all four capped, the primary's syncs took 90 ms and the backups' took 1 ms.
A primary syncs without a break, and uses up its cap. The backups get a batch only when it has, about ten times a second, and so stay under theirs. Only work shows what a disk can do,
so the successor now syncs without a break for 300 ms before it is given the role.

| option | why not, or why |
| --- | --- |
| keep the hold-off after every change of primary | the second fault within ten minutes is then ignored |
| have backups probe all the time | it takes operations from disks that are short of them; not tried |
| the median of the syncs | a throttled disk runs in bursts, and a sync that has not ended is not counted. We use the mean weighted by duration, which is what a write meets; the two were not compared |
| two quick backups | with one, writes still wait for a slow sync, but the primary's checkpoints and reads no longer do. So one is enough now; not measured |

**What is left.** If a slowness comes with the role and no probe shows it, the role visits each node once, and then ever more rarely. A primary with no writes is not judged.
The probe has no test in the project, since it is a matter of time.
