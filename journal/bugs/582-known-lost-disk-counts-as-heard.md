# B582: a member that has lost data can count as a check on a rolled-back etcd

Found by a tester of the fixes to elections and recovery. The old copy was mended first, and the newcomer as the last section says.

## How it showed

etcd went back to a sync set of a and b, after writes on a and c. a was emptied, and c came back on an old file copy, which it noticed. The cluster served old data at once. So it did if c was empty, and had not yet started at the snapshot.

## Cause

`unheard` in touch.rs ignores a copied folder outside the sync set. It also believes the doubted value about who has never had data.

## Fix

A member outside the sync set is unheard if its own report says that it has lost data, or if it is empty and once had some. Before, that was mixed up with a log that is merely too old to use.

Three rules were tried for the newcomer. The simulator's random runs refused each, as a cluster that stops after a power cut and one lost disk.

| an empty member that the value says never had data is unheard | outcome |
| --- | --- |
| if a member of the sync set is too | seed 54 stops |
| the same, unless its disk has noted that it was empty while a primary served | 27 of the first 2,000 seeds stop. In seed 54 it was cut off from its first start until the power cut. |
| if its disk lacks its last start. That would not cover the script's scene. | seed 305 stops, which loses only the primary's disk |

A newcomer that has lost its disk is the same as one that never started. So this is the first row of [what cannot be done](../decisions/latest-value.md#what-cannot-be-done).

## Test

`tests/bugs/data_loss/known_lost_disk_counts_as_heard.py`, which failed before. With c on 0.3.0 it still shows, since that node elects itself. With `newcomer` it failed until the next section.
In `sim/tests/sim/rollbacks.rs`, `HearOldCopy` loses a write.

## Under the fault model

It is mended. By [the fault model](../decisions/fault-model.md), an empty member counts as empty even if it never had data, so two empty domains stop a restart.
The script now also asserts the reason, and that the writes come back with c's real disk. `newcomer` loses them on `9608effa`.
