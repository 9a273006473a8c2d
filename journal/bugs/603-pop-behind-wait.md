# B603: a pop behind `WAIT` or `AT` takes a job for a worker that has closed

Found by a tester of clients, TLS and rights.

## How it showed

Ten workers each sent a write, `WAIT 2 3000` and `BLPOP`, with one backup down, and closed. Ten jobs were popped 2 s later. `AT` and a check of the clock did the same. 0.3.0 has it too.

## Cause

The rule for closed clients listed three kinds of wait.

## Fix

It covers every wait, but one for the client itself. It is also judged before the next request runs, since some waits have no visit until they end.

## Test

`tests/bugs/queues/pop_behind_wait.py`, plain and with `at`. Its finder saw both fail.

## Cost

More half-closed pipelines are cut off: [B614](614-held-pop-cuts-half-closed-pipeline.md).
