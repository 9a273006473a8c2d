# B296: a script in use survived an acknowledged `SCRIPT FLUSH`

Found by a tester of isolation, in the review of 0.3.0.

## How it showed

While other clients sent `EVALSHA`, the script still ran after 195 of 200 flushes.

## Cause

The cache was cleared before the flush was readable. A reader at the older position found the script in the table, and cached it again for good.

## Fix

A cached copy has the generation of the view that it came from, and each flush begins a new one. See [Scripts as data](../decisions/scripts-as-data.md).

## Test

`tests/bugs/scripting/script_survives_flush.py`, and `a_script_that_was_flushed_is_not_back_after_a_failover` in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

The find suggested keeping the flush's position in memory. That leaves a moment between the commit and the clearing in which a later transaction runs the script.

## Cost

One more object is read in each call on the primary. A backup that becomes the primary forgets the scripts that it had cached before the last flush.
