# B262: a small backup refuses most long reads under heavy writes

Found by the check of the promises. It came with the changes that ended the stall of replay.

## How it shows

Three connections write values of 1 MiB flat out, and two run `SDIFF` of two sets of 200,000 members on a backup of 64 MiB. Most of the reads get `TRYAGAIN the command could not finish on one prefix`.
No answer is wrong. With 256 MiB both builds refuse about 1%, and with 1 GiB none: see [the side-by-side runs](../measurements/promise-checks.md#long-reads-on-a-small-node).

## What was tried

A checkpoint waits up to 5 s for a slow reader, but not while replay is slowed. On so small a node replay is slowed often for the evictor alone, which gains nothing from an earlier checkpoint. That was the first guess at the cause.

| build, in one or two runs of 15 s | reads refused |
| --- | --- |
| 0.2, release profile | 18%; 6% |
| `8d36d47`, quick profile | 76% |
| A checkpoint stops waiting for readers only if replay is slowed by piled-up or overlong checkpoints | 46%; 46% |
| It also goes flat out only then | 45% |

So the guess explains about half, and the second change nothing. Neither was kept: the first lets a reader delay a checkpoint while replay is slowed, and needs the memory tests and a run at full size.

With both in the release profile, side by side on an idle machine, `dd71895` refused 52%, 85% and 71%, and 0.2 refused 7%, 54% and 29%. So it is worse in every pair, but 0.2 has the fault too when writes are fast enough.
The script did not show it in one whole CI run, so its verdict varies with the machine's load.

## Outcome

Mended. Any rule for how long a checkpoint waits has to choose between the reader and the node's memory. So a read that has been overtaken twice now
[reads the last checkpoint's files](../../crates/store/src/cache/reader/checkpoint.rs), which are immutable. That checkpoint is no older than what the first attempt could read, so `AT` and the order of a connection's reads hold.
Such a read pins no versions and delays no checkpoint. It keeps the files' space from being reused until it ends.

In three runs of 15 s on six busy cores, 0 of 28, 21 and 34 reads were refused. The price is time: with no cache, each took about a second, counting its first two attempts.
It is still refused if the engine does not have such a checkpoint within a second, as on a full disk.

## Test

`tests/bugs/replay/small_backup_refuses_long_reads.py`, and `a_reader_of_a_checkpoint_outlasts_later_ones` in the store.
