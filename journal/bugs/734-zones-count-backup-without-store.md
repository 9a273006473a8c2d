# B734: `status` gives the all-clear for zones though a backup has no store

Found by reading, and then staged in the simulator.

## Cause

A backup that has lost its store and kept its log saves writes, so it counted as cover for the loss of a zone. But it cannot take over.

## Fix

Only members that could lead count: their stores are whole and sound.

## Test

`a_backup_with_no_store_is_no_cover_for_the_loss_of_a_zone`, in `sim/tests/sim/zones.rs`.
