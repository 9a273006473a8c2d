# B282: after a repeated script, `WAIT` counts a backup that lacks the write

Found by a tester of isolation, in the review of 0.3.0.

## How it shows

One of two backups is frozen. `ONCE c 1 EVAL …` is sent again on a new connection. `WAIT 2` then says 2, and `WAITAOF 1 2` says `[1, 2]`. So it is with a block whose only writes are in scripts.

## Cause

The session asked the *inner* job whether it had written. On a repeat the script never runs, so the connection's last write stayed at position 0.

## Fix

[A request is judged by what it does](../decisions/what-a-request-does.md): the session goes by what the runner reports.

## Test

`wait_after_once_repeat.py`, and `wait_after_a_repeat_counts_only_the_backups_that_have_the_write` in the contract's tests.

## Cost

None.
