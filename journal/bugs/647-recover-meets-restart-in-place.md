# B647: `recover` just after a rollback leaves sound nodes unproven

Found by a tester of the fixes to elections. The race is older, and B591's restart in place made it likely.

## How it showed

`recover --force` ran while the nodes were opening their data. There was no primary until they restarted, and `status` advised a loss.

## Cause

A folder is not judged by a value that it outdates. If the value changed before the node announced itself, it joined with data that counted as unproven for good.

## Fix

Such a node restarts in place instead, and judges its folder by the new value. The simulator has no such first read, so there is no story.

## Test

`tests/bugs/data_loss/recover_meets_restart_in_place.py`, which the tester saw fail.
