# The replay stall, at full size

**In seven overloaded runs of `8601f52`, no backup stalled or refused a read, and the worst lag was 357 ms.** Every answer was right, and every run ended with four identical digests.
**This is no comparison of before and after:** `c0f0f06` did not stall in its three runs either. The evidence that [the cause](../decisions/hot-partition-starved.md) is mended is the count of runs, which stayed at 42 or fewer where checkpoints wait at 64, and that entry's simulation.

January 2027, release builds, four nodes and the load on an otherwise idle 32-core machine with one disk. These are all the runs that were made.
Lag is as the load saw it, and "stated" lag is from `INFO`, which was read four times a second.

## Twice the load, for ten minutes

```sh
scripts/bench-backlog.py --rate 600000 --shed-writes-at 50000 --reads-per-write 1 --seconds 600 --seed 4301
```

| `8601f52`, default options, one run | |
| --- | --- |
| writes a second | 253,000 of the 600,000 offered: 467,000 in the first 25 s, 175,000 in the last, and 53,000 in the worst second |
| writes that the generator shed | 208 million. Nothing else was missed. |
| slowest acknowledgement; longest gap between two | 2.3 s; 310 ms |
| reads | 600,000 a second, **none refused**; 97 ms at p99, 1,035 at worst |
| lag, ms | **117 at p99**; at worst 357, 331 and 297 on the three backups; 154 stated |
| most checkpoints due; runs; debt | 3; 27; 3,335 MiB |
| CPU seconds | 5,476 on the primary; 3,332, 3,332 and 3,329; 1,942 in the generator |
| peak resident memory; disk | 13,824 to 14,193 MiB a node; 56 GB in all |

The generator reported that it fell behind, so the times are partly its own. The load was over twice what was carried on average, but only 1.3 times at first.

## The scene in which the cause was found

```sh
NODE_OPTIONS='--memory 2GiB' scripts/bench-backlog.py --ceiling --albums 200000 --reads-per-write 0.2 --seconds 150 --seed SEED
```

The builds ran in turn. `ABREAST` chose `c0f0f06` for both nodes and load, under the newer scripts, changed only to tolerate the JSON fields that it lacks. It does not report its runs. No run missed a read or a write.

| build | seed | writes a second | CPU seconds: primary; backups | lag, ms: p99; worst; stated | longest gap between acks, ms | most due | most runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c0f0f06` | 4312 | 315,000 | 1,586; 779, 758, 759 | 30; 193; 87 | 126 | 3 | |
| | 4313 | 325,000 | 1,602; 776, 776, 782 | 26; 63; 84 | 15 | 3 | |
| | 4314 | 331,000 | 1,616; 778, 782, 777 | 27; 72; 79 | 35 | 3 | |
| `8601f52` | 4312 | 332,000 | 1,632; 773, 761, 779 | 25; 57; 84 | 11 | 3 | 32 |
| | 4313 | 335,000 | 1,628; 771, 775, 773 | 24; 66; 79 | 10 | 3 | 33 |
| | 4314 | 324,000 | 1,627; 770, 767, 769 | 28; 118; 77 | 8 | 2 | 30 |

The ranges of the rates overlap, so the fixes show neither a gain nor a cost. On two nodes, the old build's hot partition had reached 64 runs only after 153 s, so these runs may have been too short for it to stall.

## An old store, with 1 GiB a node

```sh
NODE_OPTIONS='--memory 1GiB' scripts/bench-backlog.py --old-store 50000000 --ceiling --seconds 120 --seed SEED
```

This is `8601f52` only. The bulk load took 75 to 76 s, and peak resident memory was 1,276 to 1,302 MiB. No run missed a read or a write.

| seed | writes a second | CPU seconds: primary; backups | lag, ms: p99; worst; stated | reads, ms: p99; worst | most due | most runs |
| --- | --- | --- | --- | --- | --- | --- |
| 4322 | 179,000 | 1,592; 793, 797, 796 | 118; 335; 90 | 85; 547 | 3 | 41 |
| 4323 | 184,000 | 1,596; 791, 802, 800 | 120; 284; 125 | 84; 466 | 3 | 38 |
| 4324 | 176,000 | 1,585; 804, 804, 797 | 120; 306; 159 | 83; 516 | 3 | 42 |

[This workload has never stalled the old build](../decisions/old-store-workload.md) either.

## Misses, and what is not shown

- **Overloaded backups are not always fresh.** Lag at p99 was 117 to 120 ms in the ten minutes and on the old store, where fresh means 100.
- **Admission was not exercised.** No sample showed writes being held back, and in the ten minutes every store's pressure read 0. No node had the four checkpoints due at which replay is paced by memory. Those two mechanisms are shown only by smaller tests.
- **The write rate fell by over 60% in ten minutes,** and was still falling. The reads stayed at 600,000 a second, and the machine's cores were shared by all five processes. The cause was not looked for.
- The load under which `c0f0f06` refused millions of reads came from another generator, and was not repeated.
