# B550: a restore to a time has later writes, if a script had stopped the log's time

Found by a tester of the fixes to time and `SCAN`.

## How it showed

A script waited 2 s for `TIME` among expiring keys, while another client wrote. A restore to 1 s before its end had writes that were sent after that. It was never released.

## Cause

A batch's true time was kept within 0.5 s of the log's ([B335](335-restore-to-time-has-later-write.md)), since no slow link holds that for longer. The fix of [B489](489-slow-script-commits-future-time.md) does.

## Fix

It is kept within 0.5 s of the time that a peer has borne out, which is what the log's time had stood for.

## Test

`tests/bugs/clock/stopped_time_misleads_restore.py`, which the tester saw fail, and `it_follows_as_far_as_a_peer_has_borne_the_clock_out`.

## Cost

None.
