# B381: a slow read among short-lived keys is always refused

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

Under heavy writes, a read-only script of 4 s that reads keys with short times to live is refused four times of four. On a healthy backup a longer one got `-MASTERDOWN`.

## Cause

Its third attempt reads the last checkpoint, which cannot be overtaken. But it judged deadlines by the start of that attempt, which the checkpoint is older than. So it dropped its result, and read from memory again.

## Fix

A slow read is judged by the start of its first attempt. The checkpoint that overtook it is later than that. The backup's check uses the same time; that case was not run again.

## Test

`slow_read_among_deadlines_refused.py`.

## Cost

None.
