# B590: the history that an operator has chosen counts as a clone's

Found by a tester of the fixes to elections and recovery. It is open.

## How it showed

The runbook for two histories ended in a refusal: `accept-loss` asked for `--unchecked`, for the very folder that `recover` had read. B88's fix caused this.

## Cause

`recovered_with` takes the vouching epoch from the copy with the higher floor, which is the rejected one. [B581](581-clone-vouches-for-itself.md) has the same cause.

## Fix

None has been tried: it was found too late to test one. That epoch could come from the folder that `recover` read, and be replaced only by a copy that descends from it.

## Test

`tests/bugs/data_loss/chosen_history_counts_as_clones.py`, which is expected to fail.
