# B116: huge values take a node with a full cache a little past its bound

Open.

## How it showed

A review of what [B55](bug-55-writers-outrun-the-controller.md) had left. With hash values of 60 MB among other writes, a backup of 1 GiB peaked at 1,371 MiB for 1,326, and one of 2 GiB at 2,464 for 2,452
(`tests/bugs/huge_record_passes_the_bound.py`). Strings of that size, which are stored in pieces, stayed within the bound.

## Cause

The controller holds a node 64 MiB below its bound, and acts only on what is resident already. A whole value is held about three times at once: in its batch, in the table, and in a checkpoint's copy or a merge.

## Fix

Not tried, for lack of time. A margin of 200 MiB would do, but would cost every small node that much cache. It could grow with the largest object that the store has, which a start would have to learn from the engine.

## Test

The script, which is expected to fail.

## Cost

None.
