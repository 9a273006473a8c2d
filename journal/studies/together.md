# The prototypes together, at full size

**They carried 400,000 writes a second for five minutes, with a third of the machine idle. The run was not fresh, and it never recovered from a spell in which the host took a third of the CPU.**

This is one run, of four nodes with default options and `bench load --rate 400000 --seconds 600 --threads 6`, on a virtual machine of 32 Intel cores. No answer was wrong. `verify` was not run.

The patches of [the storage path](storage-path.md) and then those of [the request path](request-path.md) apply to 9608effa with `git am -3`. These were on:

- the request path's switches `11=1 1=1 13=1 3=2000 10=24 7=1 15=1`, and `X_MAP`;
- `X_MERGE`, `X_WRITE`, `X_WORDS`, `X_DIGEST` and `X_FAMILY`.

Text coded once was off, since the fused path cannot read it. So were wider checkpoints, and all that concerns [hot keys](hot-keys.md). PGO was trained on the photo workload alone, which flatters the result:
the usual training ended with a reset connection among the other commands, which the same training of 9608effa passes.

| 30 s that end at | writes a second | idle | stolen | µs a write: primary (its client threads) | a backup | the load | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 s | 400,000 | 61% | 1% | 9.0 (5.3) | 5.3 | 4.6 | 30 |
| 300 s | 400,000 | 37% | 1% | 15.0 (8.8) | 9.3 | 5.3 | **48** |
| 391 s | 226,000 | 18% | 36% | 23.8 (16.4) | 13.5 | 8.5 | 73 |
| 511 s | 404,000, with a backlog | 16% | 8% | 21.1 (14.0) | 11.7 | 5.3 | 62 |

- Acknowledgements had a p99 under 20 ms in 225 of the first 290 seconds, and about 10 ms in most. The worst spell of those came while the host took 28%.
- From 300 s the host took 18 to 36% for two minutes, and 4 to 14% after that. From 330 s to the end, the p99 stayed over 6 s. So **slack and a quick recovery matter as much as the mean cost.** How much of the rise from 48 to 62 µs is the store's age, and how much the backlog, is not known.
- The four folders took 74 GB after 224 million writes, which all but filled the disk.
- Backups lagged by 154 ms at most.

**There is no fair control.** Two runs of 9608effa on the same machine give only an idea:

| 9608effa | result |
| --- | --- |
| without PGO, at 300,000, with 1 to 9% stolen | 84 µs a write at 300 s, and 91 at 570 s. Its p99 was over 20 ms in most of the seconds sampled after the fourth minute, and 8 s at the end. |
| with PGO, at 400,000, with 12 to 46% stolen | It carried 252,000. In its last 30 s, with 3% stolen, it took 319,000. |
