# B270: a repeated block's `SELECT` is answered OK, and selects nothing

Found by the review of 0.3.0.

## How it shows

`MULTI; SELECT 3; INCR likes; ONCE app 1 EXEC` is sent again on a new connection. The reply is `[OK, 1]`, and the next `SET` overwrites a key of database 0.

## Cause

`Once::run_if_new` gave a repeat the default effect. The manual had that as a special case.

## Fix

[A request is judged by what it does](../decisions/what-a-request-does.md). On a repeat, a block goes through its commands and the saved reply together, and runs each that sets something on the connection and is answered OK.
That covers `SELECT`, `READONLY`, `READWRITE` and `CLIENT`'s `SETNAME`, `SETINFO` and `MAX-DELAY`. The saved nil of a failed `WATCH` sets nothing.

## Test

`once_repeat_skips_select.py`, and `a_repeat_leaves_its_connection_as_its_reply_says` in the contract's tests.

## Cost

A repeat of a block reads its reply once more. Not measured.
