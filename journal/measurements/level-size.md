# The disk that a store of level size takes

**Question:** does a store of five times `--memory`, with deletions and expiring keys, stay on twice its live bytes, with compaction's debt level?
**At a quarter of the size it does, at 1.5 to 1.8 times,** if the scrub's slice is scaled too. It has not been shown to be fresh at the target's rate.

```sh
BACKUPS=1 MEMORY=256MiB ALBUMS=300000 RATE=30000 DURATION=420 EVERY=30 \
  NODE_OPTIONS="--threads 3 --scrub-slice 64MiB" scripts/bench-steady.sh --reads-per-write 0.2
```

The nodes had their files in memory, and six cores of a machine with a load of 60 to 140. They carried 24,000 to 26,000 writes a second, which was less than was offered, so many writes went unanswered. So did up to 0.1% of each preload, for a reason that was not recorded.
No answer was wrong. Each row is one run, read every 30 s once the size was level. The first two were offered 40,000 for 300 s.

| | live, MiB | runs, times live | with pinned and spare extents | debt, MiB |
| --- | --- | --- | --- | --- |
| the default slice of 256 MiB, which is all of this store | 196 to 251 | 1.2 to 1.3 | 1.6 to **3.1** | 0 to 48 |
| the same, and the scrub drops each partition once it is read | 169 to 258 | 1.2 to 1.3 | 1.6 to **2.5** | 0 to 35 |
| that, with a slice of 64 MiB | 213 to 251 | 1.2 to 1.4 | **1.5 to 1.8** | 0 to 46 |

So compaction's policy was not the cause. The scrub reads a snapshot at a tenth of one core, and up to two more slices wait with theirs. Meanwhile merges replace every run, and the old ones cannot be freed.

A store that is as small as one slice can still take 2.5 times. The excess is at most three slices, which matters to no disk, so the slice was not tied to the store's size.

## Two hours without a restart

**Memory, disk and open files stayed level for 122 minutes. The run was not fresh, since its one core was full, and it was overloaded twice.** This is one run of `3011e0ec`, with the `quick` profile, on tmpfs, and with seed 3650868861.

```sh
BACKUPS=2 MEMORY=128MiB ALBUMS=150000 RATE=2000 DURATION=7320 NODE_OPTIONS="--threads 1 --replay-threads 1 --scrub-slice 32MiB" \
  scripts/bench-steady.sh --threads 1 --connections 8 --tick-us 4000 --in-flight 2048 --timeline
```

After the preload, the three nodes and the load had one core of a busy virtual machine. The data turned over twice.

| median | first quarter | second | third | fourth |
| --- | --- | --- | --- | --- |
| the primary's resident memory, MiB | 235 | 236 | 233 | 235 |
| a backup's | 217 | 216 | 216 | 216 |
| a node's store; its folder, MiB | 197; 419 | 200; 413 | 197; 427 | 194; 409 |
| the primary's open files; threads | 147; 60 | 147; 60 | 147; 60 | 147; 60 |
| its CPU, seconds a minute | 20.7 | 20.8 | 20.6 | 20.4 |
| each second's p99 of acknowledgements; of reads, ms | 37; 19 | 39; 21 | 45; 25 | 36; 18 |

No answer was wrong, and the nodes ended identical. The primary peaked at 284 MiB, and its bound is 341. After every key was deleted, nine tenths of each store's space was back within 8 s.

**Of 14.6 million writes, 224,000 had no answer within 10 s.** They came in the 108th minute, and in the 117th to 119th. No read was missed, and the cluster recovered by itself.
A fixed loop ran on the same core each minute, and took 1.4 to 3.7 ms. Its three slowest samples were at those two times, so a slow host is the likely cause. The primary then said that its log held writes back. Nothing was profiled.

### The rise of 60% in earlier runs

In [three runs with faults](two-hours-of-faults.md) the p99 rose with time. Here, a minute's p99 had a rank correlation of -0.02 with the processes' age, and of 0.66 with how full the core was. It was 8.5 ms in the 106th minute, which was the best of all, when the machine had gone quiet.
So age alone does not do it, and a nearly full core on a host whose speed varies does far more. That is the likely cause of those runs too. This one had no faults, so it cannot rule out a drift that only they cause.
