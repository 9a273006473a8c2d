# B71: SIGTERM dropped answers

Found by the review of a240445.

## How it showed

`tests/bugs/failover/sigterm_drops_answers.py`: 300 `INCR`s took effect, and about a third were answered.

## Cause

The process exited as soon as the node had stopped.

## Fix

It then waits until no connection has replies unsent, or a client that is still sending, since input after the exit would reset the connection.
The wait ends 2 s after the signal, or 1 s after the node has stopped if that is later.

## Test

`a_primary_that_is_told_to_stop_sends_its_last_replies` in `crates/abreast/tests/contract/answers.rs`. It fails without the fix.

## Cost

A stop takes 30 ms longer, and up to 2 s if a client does not read.

## Attack

Its script passed 13 times of 13 on a very busy machine, with the stop taking under 0.5 s of its 2 s in the twelve that were timed. No other scene was staged.
