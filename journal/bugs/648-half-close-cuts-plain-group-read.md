# B648: a half-closed pipeline is cut off at an `XREADGROUP` with no `BLOCK`

Found by a tester of [B603](603-pop-behind-wait.md)'s fix, which had widened it. It was never released.

## How it showed

A client sent a request that waits, a plain `XREADGROUP` and more, and closed its sending side. The read and all after it were not run.

## Cause

The rule for closed clients went by the command's name, and not by whether this call of it can block.

## Fix

It goes by the call, as the rule for a lapse of the lease does.

## Test

`tests/bugs/queues/half_close_cuts_plain_group_read.py`. Its finder saw it fail.

## Cost

None.
