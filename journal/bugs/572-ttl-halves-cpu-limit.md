# B572: a slow script that sets a time to live gets half its CPU time

Found by a tester of the fixes to time and scripts.

## How it showed

With a limit of 1 s, a script of 0.85 s was refused if it used `EX`. It was never released.

## Cause

The node asks a peer for its clock only after a run has needed that, and throws the run away. The fix of [B520](520-script-runs-escape-cpu-limit.md) counted it.

## Fix

That run does not count. A request has only one.

## Test

`tests/bugs/scripting/ttl_halves_cpu_limit.py`, which the tester saw fail.

## On the way

Checking the clock before every slow write was rejected: those with no time to live would wait for a round trip.

## Cost

None.
