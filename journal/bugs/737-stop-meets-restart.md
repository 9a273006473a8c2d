# B737: a signal that meets a restart for damage gives 0, or is lost

Found by a tester of the fix of [B718](718-stop-hides-truncated-log.md).

## How it showed

A node's store and log were truncated, and it restarted in place. SIGTERM during that start ended it with 0, though its data was gone. SIGTERM in the 50 ms between its failure and the restart was lost, and it ran on.

## Cause

A process that had not finished its start held nothing, so its stop counted as clean. But to whoever stops it, a restart in place is the same process.
After a failure nothing awaited the signal any more.

## Fix

A signal ends a start that follows damage with 1. A node that has failed does not restart if a signal has come, and exits with 1 at once if one comes later.

A signal that arrives in the instant before the process replaces itself can still be lost, if the thread that takes signals has not run by then.

## Test

`tests/bugs/storage/stop_meets_restart.py`, with `during` and `before`.

## Cost

None.
