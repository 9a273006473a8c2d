# B590: the history that an operator has chosen counts as a clone's

Found by a tester of the fixes to elections and recovery.

## How it showed

The runbook for two histories ended in a refusal: `accept-loss` asked for `--unchecked`, for the very folder that `recover` had read. B88's fix caused this.

## Cause

`recovered_with` takes the vouching epoch from the copy with the higher floor, which is the rejected one. [B581](581-clone-vouches-for-itself.md) has the same cause.

## Fix

That of B581. The folder that `recover` read vouches for every epoch that its copy knows. So it needs no name either if its log is an epoch behind that copy, which one id could not cover.

## Test

`tests/bugs/data_loss/chosen_history_counts_as_clones.py`, which fails without the fix, and two stories in `sim/tests/sim/losses/clones.rs`. The simulator calls the same function as `recover` does.
The stories were not run on the old code.
