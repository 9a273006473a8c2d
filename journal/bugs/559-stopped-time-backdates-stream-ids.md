# B559: `XADD *` gives IDs in the past while a script has stopped the log's time

Found by a tester of the fixes to time and `SCAN`.

## How it showed

IDs were up to 2 s before an earlier `TIME`, so reads by time missed their entries. Once, a `SCAN` on the primary got `-MASTERDOWN` in such a stop. It was never released.

## Cause

An ID came from the log's time, which the fix of [B489](489-slow-script-commits-future-time.md) stops.

## Fix

It comes from the time that dates a delivery, which runs on. That is kept within 5 s of the log's, since IDs never come back. A listing on the primary waits for the stop, as other reads do.

## Test

`tests/bugs/clock/stopped_time_backdates_stream_ids.py`, which the tester saw fail. The listing has no test.

## On the way

Having every reader of the time wait from the start of a stop was rejected. The others then get only idle times that are too short, by under 2 s.

## Cost

With two clocks under 2 s apart, IDs follow the later one.
