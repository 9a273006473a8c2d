# B207: a crash during one large write holds up the restart (mended in part)

**Found by** a tester, in an attack on the third fix for [B131](bug-131-sound-records-not-found.md). It came with the second, and the third made it slower.

## How it showed

Three nodes were killed during one `SET` of noise, which was never confirmed. There was no primary for 17 to 19 s at 16 MiB, and for about 90 s at 60 MiB. Nothing was lost.

## Cause

The election waits for the search for a torn group. Every copy lacks the batch's end, so no join can succeed. But each search of each pair of copies makes at least 256 tries, each a pass over the whole batch.

## Fix

Copies are not searched if all end in a sector or more of zeros, and agree as far as each goes (`are_cut_short` in `log/src/disk/joining.rs`). A try also changes its part many bytes at a time.
In single runs the restart then took 2.0 and 3.3 s at 16 MiB, and 9.9 s at 60 MiB.

## What remains

- Logs that lack blocks in the middle, as after a power cut, are searched as before. By reading, so are those whose reused files have old bytes for an end.
- What is left at 60 MiB was not profiled. The search for headers at every byte of a damaged batch is the likely cause.

Fewer tries for large batches would end the first, and were not taken: a confirmed write that can be joined would be given up. Remembering the pairs that have failed would cost nothing, and was not tried for lack of time.

## Test

`copies_that_a_crash_has_cut_short_are_not_searched` in `joining.rs`, and `tests/bugs/large_torn_write_holds_up_restart.py cut 10`. `holes 32` is expected to fail.

## Cost

One rare join is no longer found: the batch really ends in a sector of zeros, one copy has lost its end, and all the other's damage lies in that end. No format or message changes.
