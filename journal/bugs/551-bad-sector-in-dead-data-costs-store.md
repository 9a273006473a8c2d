# B551: a bad sector in overwritten data cost a node its store

Found by a tester of the fixes to disks.

## How it showed

One block of an overwritten value gave `EIO`. `verify` met it, and the node set its store aside. Zeros in the same place were mended.

## Cause

A scan reads ahead, over blocks that it will pass by, and failed if that read did.

## Fix

It then reads only the block that it needs. The check of the files still finds the sector, and has the run rewritten.

## Test

`tests/bugs/storage/bad_sector_in_dead_data_costs_store.py`. `damage_that_no_object_depends_on_stays_harmless_wherever_a_run_is_cut` excused this very case. It no longer does, and failed without the fix.

## Cost

None.
