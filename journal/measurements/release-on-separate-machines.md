# Release 0.3.0 on separate machines

## The question, written before the run

What is the fresh rate, and how much CPU time and network does a write cost the primary, when each node has a machine and a disk of its own?

One 32-core machine cannot answer it, since four nodes and the load share its cores and its one disk. In [the last attempt](zones-on-separate-machines.md) the hosts took so much CPU time that the rate stayed unknown, and the only figure for the network is of 0.1.
The smallest cluster that can answer has five machines of 8 cores: one for each node, and one for the load.

The plan is to find the rate by short steps, and to hold it on a new store for as much of ten minutes as the disks allow. Each machine's stolen time is sampled every second. If time is left, the primary loses power once under `--once`.

The 32-core runs then left a second question of the same kind. [A rebuild under load was slow](release-0.3.0.md#a-rebuild-that-did-not-end-in-time) where sender and receiver shared a disk. Is it slow when they do not? One rebuild on the long run's store shows that.

## The answer

**With the data in memory, a write costs the primary 13 to 17 µs, 430 bytes received and about 600 sent. The fresh rate is still unknown:** the primary's host took 12 to 21% of its CPU time in every step.
The cluster started late and was held for five minutes. So the longest run took 75 s and not ten minutes, it did not have a new store, and **no rebuild was made.**

The build was `5421c0b1` with PGO. [The last section](#the-setup-and-the-latencies) has the setup, and the medians and p99s. These are all the runs but the power loss, in order, on one store, which was not verified afterwards.
CPU times are from `/proc`, sampled each second. "The machine" adds the tunnel and the rest of the kernel. Bytes include TCP's headers, with packets of up to 60,000 bytes.

| offered | seed | acks, ms: p99.9; max | stolen, %: the primary; the worst backup; the load | the primary's idle share, % | µs a write: its process; its machine | its bytes a write: in; out |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 277110846 | 426; 504 | 19.5; 5.5; 0.3 | 40 | 15.0; 21.2 | 428; 576 |
| 220,000 | 3666468665 | 308; 368 | 15.9; 8.3; 1.0 | 34 | 13.7; 18.0 | 428; 587 |
| 300,000 | 3939735300 | 4,833; 5,054 | 12.3; 11.7; 16.1 | 26 | 13.1; 16.0 | 429; 622 |
| flat out: 314,732 | 1471989332 | 117; 150 | 17.7; 6.0; 5.5 | 19 | 13.0; 16.0 | 435; 602 |
| 100,000 | 1797800568 | 40; 53 | 21.3; 15.3; 0.6 | 44 | 16.5; 27.6 | 429; 569 |
| 60,000, fresh | 3299836910 | 17; 32 | 2.3; 5.9; 1.0 | 66 | 24.1; 41.6 | 442; 661 |

- In this table, the only fresh run had both the lowest rate and the only quiet host, so these runs cannot tell the two causes apart.
- At 300,000 the primary retransmitted 2,370 segments, and at most 71 in each other run. One call to etcd timed out then too.
- At 60,000 a backup's cost doubled too, to about 15 µs, and each node wrote 400 bytes a write where it had written 130 to 200. Merges of the earlier steps' data are the likely cause. No profile was taken.
- **What to do differently:** read each machine's stolen time under load first, and give the primary to the quietest. Two of the backups' machines never lost over 6%.

### The power loss

On a new store, with seed 3568295936, the primary lost power in second 10 of 32, and was started again about 7 s later. 147,906 uncertain writes were sent again, and none was missed.
The run was not fresh before the fault either, so it says nothing of the time to be fresh again. The primary's host took only 0.3% then, and the worst backup's 8.5%, so stolen time may not explain every miss. This run's data was on a loop device, which the power loss needs.
Only the load's own checks and `verify` judged it: no history was recorded.
35,728 reads found no connection or lost theirs in the second of the fault. So did 775 in second 19, soon after the old primary came back. The cause of those was not established.

## The setup and the latencies

[Most figures](figures-of-0.3.md) are of four nodes that share one machine. Here each node has a machine and a disk of its own.
**The fresh rate on such a cluster is still unknown,** because the hosts of these virtual machines took much of their CPU time. The runs do show what a write costs, and what a power loss does.

### The setup

Five virtual machines had 8 AMD EPYC cores and 32 GiB each. Four ran a node of 0.3.0 from `make release`, with `--memory 16GiB`, which held all the data. The fifth ran etcd and the load.
The network was a software tunnel that used the machines' own cores, so it was slower than a real one. Such machines differ in speed by up to a factor of two. Each figure is of one run.

```sh
abreast bench load HOST:7000 --backups 3 --rate RATE --seconds SECONDS --warmup 2 --threads 4 --connections 32 --tick-us 1000
```

### Rates and costs

| writes a second | seconds | fresh | acks, ms: p50; p99 | lag's p99 | reads' p99 | CPU time taken by the primary's host | the primary's CPU time a write, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 75 | **yes** | 5.8; 12 | 15 | 11 | 2% | 24.1 |
| 100,000 | 12 | no | 10; 28 | 31 | 16 | 21% | 16.5 |
| 150,000 | 12 | no | 10; 326 | 22 | 45 | 20% | 15.0 |
| 220,000 | 12 | no | 13; 176 | 39 | 49 | 16% | 13.7 |
| 300,000 | 12 | no | 43; 2,292 | 1,154 | 784 | 12% | 13.1 |
| 315,000, flat out | 8 | | 31; 88 | 85 | 42 | 18% | 13.0 |

No request was refused or unanswered, and no answer was wrong. From 100,000 a second up, a backup spent 6 to 9 µs on a write, and the traffic hardly depended on the rate:

| bytes for a write with its two reads | received | sent |
| --- | --- | --- |
| the primary | 430 | 570 to 620 |
| each backup | 220 | 260 to 320 |

### Power loss

Each power loss dropped a machine's unsynced writes, at 100,000 writes a second with `--once`.

**When the primary lost power,** writes resumed after 0.91 s. All 3.2 million writes were acknowledged, the slowest after 1.2 s. No answer was wrong, and the four nodes ended identical.
No node refused a read, but 0.6% of the reads failed for lack of a connection, since the load retries only writes. That run was not fresh before the fault either, though the primary's host was quiet.

**Two power losses of the primary's whole [zone](../../docs/operate/deploying.md#zones) lost nothing.** That run had a build shortly before 0.3.0, on other machines of this kind, with the nodes in three zones and a member of etcd in each.
The primary's zone had two nodes. Before the second loss, it was cut off for 5 s. Writes resumed after 0.73 and 0.92 s, and the other zones refused no read.
[`abreast-check record`](../../docs/reference/contract.md#the-fault-model) found no violation in 943,826 operations.

Clusters with 7 and 15 backups were [measured only on 0.1](../measurements/earlier-runs.md#more-backups).
