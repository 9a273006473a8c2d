# B549: a cursor of 0.3.0 is read as a pair, and its scan skips keys

Found by a tester of the fixes to time and `SCAN`.

## How it showed

A scan of 120,000 keys was resumed after a rolling upgrade, and missed 98,281. About one cursor in 8,000 did so. It was never released.

## Cause

The fix of [B492](492-large-scan-among-swaps.md) gave a meaning to bits that 0.3.0 sets at random. Its entry had named that as a cost, which was wrong: it traded a scan that does not end for one that skips.

## Fix

Every cursor is its own place again, so one with the right mark cannot skip. A pair's other place is believed only by a process that has seen that database move, while no member ran 0.3. Any other starts the scan again.

A cursor of 0.3 that is still held after such a move can mislead, as one in 256 always could: that is B283 on 0.3's own cursors.

## Test

`until_a_move_no_cursor_resumes_later_than_version_0_3_meant`. The tester saw its script fail, which passes, and is not kept since it needs the released program.
`tests/bugs/transactions/released_cursor_read_as_pair.py` needs none. Both tests fail with the bug planted.

## On the way

Asking whether the database has *ever* moved was rejected. It leaves the bug wherever 0.3 had flushed it once.

## Cost

Pairs serve up to 10 million keys, or 160,000 in a script, for 15 million and 245,000. A page must reach further, since its stop is no round number.
