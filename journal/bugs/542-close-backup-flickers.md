# B542: a backup that is under a second behind does not always count as close

A lead of a tester of the fixes to zones and pacing, from reading. It was shown in the simulator, and by a tester of the witness on real processes.

## How it showed
With three zones and one backup whose syncs took 0.4 s, the `Zones:` warning came and went. `member remove` and handovers go by the same measure.
So does [the witness](../decisions/witness.md): one that was 250 ms behind could be given up on as if it were 500 ms.

## Cause
`Trail` timed one goal at a time, and measured from when the last goal that was reached had been set. That is up to twice the true lag.

## Fix
It keeps a short queue of goals, one for each 5 ms, and measures from the oldest that is not reached.

## Test
`a_backup_that_is_a_steady_half_second_behind_is_close_all_the_time`, which was written first and failed. That tester saw `witness_is_given_up_early.py` fail.

## Cost
Up to 6 KiB for each log that is behind. Speed: not measured.
