# B571: some time after `reset-clock`, a consumer's idle time falls back to 0

Found by a tester of the fixes to time and scripts.

## How it showed

After a reset of 15 s, a dead consumer's idle time rose to 9 s and began again, while its job's ran on. It was never released.

## Cause

The fix of [B490](490-reset-clock-splits-idle-times-by-version.md) found no room for a consumer's clock offset, and guessed it. Its entry had named that as a cost.

## Fix

The offset is an object of its own, which is written only when it changes. The time is stored as a varint with a needless last byte, which says that it goes with that object. 0.3.0 reads the same number, and drops the byte when it writes a time, so only its own times are guessed at.

## Test

`tests/bugs/clock/reset_clock_rewinds_consumer_idle.py`, which the tester saw fail, and `padding_is_noticed_and_changes_no_number`. B490's script passes beside 0.3.0.

## Cost

One more byte for each consumer. After a reset, one more read for each that is opened. If 0.3.0 deletes a consumer, that object stays until its stream goes.
