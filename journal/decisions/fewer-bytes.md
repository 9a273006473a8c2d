# Fewer bytes on disk

**Decision, in force: a block's long values are compressed one by one with a symbol table of their own, and compaction copies them. Codes take 8 to 14 bits. Fanouts lie between 8 and 16.**
For each write of the main job, checkpoints and compaction write 18% less, and the store holds 13% less. A lookup takes 10% more CPU. The aims of 240 bytes written and 85 held are still missed.

**Problem.** At 300,000 writes a second a node wrote 360 to 386 bytes for each write and held 102 to 107, so the disk ended the ten-minute run.
Compaction's debt doubled in the eighth minute, when all partitions reached their second tier at nearly the same time, and the run then stopped being fresh.

## How it was measured

We recorded every checkpoint of a node at a thirty-second of the size (400 MiB, 125,000 albums), and fed those to the engine alone. Sixty of them are a little under ten minutes' writes.
The old engine then wrote 246 bytes a write and held 81, against about 265 and 85 at full size. A second recording has `--churn`. CPU times are from a busy machine, with both engines running side by side.

| bytes or µs a write | growing, 60 checkpoints: before | now | 120: before | now | steady: before | now |
| --- | --- | --- | --- | --- | --- | --- |
| checkpoints write | 124 | **109** | 134 | **117** | 123 | **108** |
| compaction writes | 122 | **93** | 165 | **129** | 187 | **165** |
| held | 81 | **70** | 82 | **70** | 67 MB | **58 MB** |
| of that, live | 65 | **56** | 65 | **56** | | |
| runs in a partition, on average | **5.6** | 6.4 | **6.5** | 7.4 | 2.3 | 2.2 |
| the engine's CPU in checkpoints | **1.00** | 1.07 | **1.07** | 1.15 | **0.97** | 1.03 |
| and in compaction | 1.58 | **1.38** | 1.98 | **1.71** | 2.15 | **1.83** |

A lookup of a header in the page cache, with no prefetching, went from 2.74 to 3.01 µs, in three pairs. The index takes as much memory as before, about 4 bytes for each live object.

## Where the bytes were

| stored bytes a write, without filters and index | in a checkpoint | live |
| --- | --- | --- |
| comments and pictures, with their keys | 57 | 38 |
| packed sets and sorted sets, which each change rewrites whole | 29 | 9 |
| counters, and the headers of large collections | 14 | 2 |
| members of large collections, and their order | 12 | 9 |
| nodes of the order trees | 0.2 | 0 |
| tombstones | 2 | 0 |

Filters and the index add about 9 to a checkpoint. So nearly half of a checkpoint becomes garbage, two thirds of that in small objects.

## The codec

| stored size, % | photo | English | Russian | Chinese | JSON, places | JSON, sessions | 100 random bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before: whole blocks, 12-bit codes | 50.8 | 52.3 | 40.1 | 55.7 | 33.7 | 39.5 | 100 |
| codes of 8 to 14 bits | 46.9 | 47.7 | 36.0 | 52.8 | 29.1 | 32.7 | 100 |
| and values of 64 bytes or more apart (`b612907`) | 44.0 | 47.8 | 36.0 | 52.7 | 30.9 | 32.0 | 89.9 |
| the same from 32 bytes | 45.1 | 47.8 | 35.9 | 52.7 | 30.7 | 32.0 | 89.9 |
| the same from 128 bytes | 44.0 | 47.6 | 36.1 | 52.2 | 29.4 | 32.0 | 100 |
| **from 64, with 5,440 symbols and codes in groups** | **43.5** | **46.9** | **35.6** | **51.6** | **31.2** | **32.2** | **89.9** |
| and no cut where the encoder's lanes meet | 42.6 | 45.4 | 33.8 | 49.8 | 28.9 | 31.0 | 89.7 |

The samples are like [the earlier ones](block-codec.md), and not the same. The last row was not kept: it joins the lanes where their cuts agree, and encodes 45% more slowly.

| ns for a byte of the photo store | encode | decode |
| --- | --- | --- |
| before | 2.45 | 0.26 |
| each code after its own class (`b612907`) | 2.56 | 0.91 |
| **four classes, and then their four codes** | **2.46** | **0.62** |

A compaction now encodes and decodes only about half of those bytes, and a lookup decodes half and one value. A Huffman code would be 2% smaller, and needs a large table to decode.
Storing each symbol in its slot of the encoder's hash table gained at most 4% of time, and 12 rounds of training in place of 7 gained 0.3% of size; neither was kept.
Blocks end at 896 bytes, which is as many objects as before. With 1,400 the store was 2% smaller than with 800, and a lookup took 0.3 µs longer.

## The policy

A simulator, with exact sizes for every merge of the recorded checkpoints, compared the rules. The work is compaction's bytes for each byte of a checkpoint.

| | work in 60 checkpoints | runs then | work in 155 | runs then | work in each ten checkpoints, from the 11th to the 100th |
| --- | --- | --- | --- | --- | --- |
| fanouts of 6 to 10 (before) | 0.95 | 7.4 | 1.28 | 8.2 | 1.0 1.3 1.0 1.0 1.1 1.6 1.4 1.2 1.7 |
| 6 to 16 | 0.91 | 7.8 | 1.18 | 9.3 | 0.9 1.0 1.1 0.9 1.1 1.3 1.1 1.5 1.5 |
| **8 to 16** | **0.84** | **8.2** | **1.11** | **10.0** | 0.7 1.0 1.0 0.9 1.0 1.2 1.1 1.4 1.3 |
| 8 to 16, and garbage from 22% | 0.95 | 7.8 | 1.23 | 9.5 | 0.9 1.0 1.1 1.1 1.1 1.2 1.6 1.0 1.6 |
| one score that adds garbage and runs | 0.83 | 9.4 | 1.12 | 11.3 | 0.9 0.9 0.9 0.9 1.0 1.3 1.1 1.1 1.5 |
| garbage alone, with no tiers | 0.70 | 13.1 | 0.76 | 24.3 | 0.7 0.6 0.7 0.8 1.1 0.6 0.9 0.7 0.9 |

Every rule lay on about one curve: fewer bytes cost more runs, and a scan reads a block of each. The store was 1.25 to 1.33 times its live data under all of them. In the steady store garbage starts every merge, so the fanout changes nothing.

**The work of a growing store still rises,** as the logarithm of its size. The second tier now begins between the 64th checkpoint and the 256th, not the 36th and the 100th, so it is spread wider, and it is also later than ten minutes at this size.
That is not only put off: the work is lower over 155 checkpoints too. Whether the debt is level at full size was not measured here.

Wider tiers leave more runs, so a transfer reached the limit of 32 in a partition, and merges made it send data again. The limit is now 48.

## Not built

- **Long values in a log of their own,** as in WiscKey. A key that exists would cost two reads.
- **A stack of runs for long values and another for small objects.** A third of the garbage is pictures, so both would need collecting, and a lookup would probe twice the filters.
- **Larger checkpoints.** They would write less, but the log and the reserve would hold more than that saves, and four checkpoints that are due must fit in memory.

## Wrong guesses

- *The policy is where the bytes are.* Even with no tiers, garbage alone costs 0.7 of a rewrite. With the log, no rule reaches 240.
- *Codes of several lengths decode as fast as fixed ones.* They seemed to, in a build without link-time optimisation, which made the old decoder four times slower than it is.
- *Prefetching the table's chunks speeds up a checkpoint.* The copying went from 3.1% of a backup's CPU to 2.8%, which is within the noise.
