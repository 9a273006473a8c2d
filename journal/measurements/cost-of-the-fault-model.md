# What the fault model cost on the main path

**Question:** did [the five rules](../decisions/fault-model.md), with the other changes between `9608effa` (A) and `acb76681` (B), slow the main job or a failover?

**A failover takes as long as it did. A write may cost 6% more CPU, which these runs neither show nor rule out.**
The median was 67.0 µs on A (66.6 to 75.4) and 71.0 on B (70.1 to 71.1). All six runs were fresh, but they lasted only 220 s of the main job's 600.

## Method

```sh
cargo build --release --locked -p abreast
WINDOW=160-220 scripts/bench-cpu.py --rate 260000 --seconds 220
```

Neither build used PGO. Both used B's scripts and B's generator. Four nodes with default options and the generator shared an otherwise idle virtual machine: 32 AMD EPYC cores, 128 GiB and an ext4 disk. Its host had other tenants.
They ran in turn (A1, B1, A2, B2, A3, B3) with no warm-up run, and these are all the runs that were made. Every figure is measured.

After each load, a new cluster of four idle nodes and one etcd had its primary killed eight times. Each node had a network namespace of its own, 64 MiB of memory and two client threads.
A failover is the time from the kill to the next acknowledged write, with the survivors asked every few ms.

## Results

In every run no request was missed or refused, no answer was wrong, and the four nodes ended identical.

| | A1 | A2 | A3 | B1 | B2 | B3 |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 3695948546 | 292188185 | 2085077460 | 984495028 | 3549004309 | 429938473 |
| % of the cores stolen; idle | 0.1; 48 | 0.0; 53 | 0.0; 53 | 0.0; 51 | 0.1; 51 | 0.1; 50 |
| writes a second | 259,988 | 260,005 | 259,999 | 260,043 | 259,995 | 259,956 |
| acks in ms: p50; p99; max | 5.15; 11.4; 53 | 5.07; 9.4; 31 | 4.90; 9.2; 95 | 5.27; 9.9; 49 | 5.23; 10.0; 43 | 5.28; 10.1; 43 |
| lag | 5.05; 12.8; 29 | 4.97; 9.5; 19 | 4.64; 9.5; 35 | 5.01; 10.0; 19 | 5.05; 10.0; 26 | 5.08; 10.1; 18 |
| reads | 1.73; 4.9; 51 | 1.75; 4.4; 36 | 1.72; 4.4; 77 | 1.77; 4.4; 35 | 1.76; 4.4; 29 | 1.75; 4.4; 27 |
| a write's mean wait to commit, ms | 3.8 | 3.7 | 3.6 | 3.9 | 3.9 | 3.9 |
| **µs of CPU a write in the last minute, in all** | **75.4** | **66.6** | **67.0** | **70.1** | **71.0** | **71.1** |
| the primary; its client threads | 25.3; 16.7 | 22.9; 15.5 | 22.8; 15.2 | 23.6; 15.8 | 24.0; 16.1 | 24.0; 16.2 |
| the three backups | 13.5; 13.6; 13.5 | 11.7; 11.8; 11.8 | 11.9; 11.9; 12.0 | 12.5; 12.4; 12.6 | 12.6; 12.8; 12.7 | 12.6; 12.6; 12.7 |
| the generator | 9.57 | 8.41 | 8.52 | 8.92 | 9.03 | 9.07 |
| the four nodes' cost over the generator's | 6.88 | 6.92 | 6.87 | 6.85 | 6.87 | 6.84 |
| **failovers in ms: the median of eight** | **576** | **575** | **576** | **572** | **568** | **574** |
| their range | 543 to 599 | 538 to 589 | 565 to 605 | 558 to 597 | 545 to 602 | 552 to 594 |

## What they show

- **Failovers did not slow.** The 10 ms more that [an overloaded machine showed](../decisions/fault-model.md#the-time-of-a-failover) is not there on a quiet one. Failovers under load were not timed.
- **CPU time is not settled.** B's three runs lie within A's range, but only because of A1, the machine's first run. Each is 5 to 7% above A2 and A3.
  The generator, which was the same program throughout, was dearer in step, and so were nearly all kinds of thread. That points to the machine's speed and not to one change (inferred).
  Against it, B's runs agree closely although A's came between them, and the generator shares caches with the nodes, so it is no independent yardstick.
- **The median acknowledgement was about 0.2 ms later on B,** and the wait to commit as much longer. Both lie outside A's range. The cause was not looked for.

More runs, after a warm-up and in a shuffled order, would settle the CPU time. These say nothing of the later minutes, in which [a build between the two was not fresh at this rate](where-the-time-goes.md).
