# B193: paring turned harmless damage into a store that could not be read

A tester of [B103](103-lost-reserve.md#attack)'s paring suspected it from the code. It was then staged on the simulated disk.

## How it showed

One bit was flipped in the middle of a deleted collection, where nothing reads it, and no scrub had found it yet. On a full disk the run was pared, and the cut fell just after that block. Every scan of the partition then failed,
and so would its merge. A node sets such a store aside and asks for a copy, for which a full disk has no room. If it was the last copy, data that had all been readable was out of reach. No answer was wrong.

Also, a check that had begun before a cut marked only the old run as damaged, and not its stump, which has the same blocks.

## Cause

Scans and merges pass over the blocks beneath a clear, but for the first and the last, which other keys may share. A cut gives the stump a new last block, and paring begins to read at the next one. Neither had been checked.

## Fix

An extent's worth of blocks on either side of the cut is checked first. Damage there marks the run, as the scrub would, and nothing is cut. A stump shares its run's mark.

## Test

In `engine/tests/engine/paring.rs`, and both fail without the fix:

- `damage_that_no_object_depends_on_stays_harmless_wherever_a_run_is_cut` puts a flipped bit, and a bad sector, in each block in turn.
- `a_stump_learns_of_damage_that_is_found_in_its_run`.

## Cost

About 256 KiB more is read for each cut. A marked run is not pared, as before, so its room comes back only when its merge fits (B103). That now includes a stump whose damage was in the part cut off.

## Attack

A tester read the fix, and saw no fault. It was not tried with damage on real nodes.
