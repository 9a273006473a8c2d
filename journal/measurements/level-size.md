# The disk that a store of level size takes

**Question:** does a store of five times `--memory`, with deletions and expiring keys, stay on twice its live bytes, with compaction's debt level?
**At a quarter of the size it does, at 1.5 to 1.8 times,** if the scrub's slice is scaled too. It has not been run at full size, nor shown to be fresh.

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
