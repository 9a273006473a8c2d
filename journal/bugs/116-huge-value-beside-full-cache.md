# B116: huge values take a node with a full cache a little past its bound

## How it showed

A review of what [B55](055-writers-outrun-the-controller.md) had left. With hash values of 60 MB among other writes, a backup of 1 GiB peaked at 1,371 MiB for 1,326, and one of 2 GiB at 2,464 for 2,452
(`tests/bugs/memory/huge_record_passes_the_bound.py`). Strings of that size, which are stored in pieces, stayed within the bound.

## Cause

The controller holds a node 64 MiB below its bound, and acts only on what is resident already. A whole value is held about three times at once: in its batch, in the table, and in a checkpoint's copy or a merge.

## Fix

The margin is four times the largest batch that the process has handled, or the largest block in its store, up to half of `--memory` (`abreast/src/resident.rs`).
A batch counts as soon as it has arrived, so replay waits for the cache to shrink before it makes the first copy. The engine finds its largest block from the indexes that it loads, so a start knows it too.

## Test

The script, at 1 GiB, peaked at 1,343 MiB before and at about 1,200 after, of 1,326. `the_margin_holds_the_copies_of_a_huge_value_and_ordinary_ones_cost_nothing` has the rule.
Nodes of 256 and 512 MiB have the least to spare, since the copies are then most of what they hold. No script has a merge of such values after a restart.

## Cost

A node that has met a record or a value of over 16 MiB keeps up to 192 MiB less cache, until it restarts. Writes and replay may wait up to 0.75 s while it first gives that up.

## Attack

A tester read the change and ran the script again, which peaked at 1,159 MiB. Values of 40 MB on nodes of 512 MiB, among other writes and through 14 switchovers, gave no wrong answer, and no request took over 1.5 s.
Their memory was not judged, and a merge after a restart was not tried.
