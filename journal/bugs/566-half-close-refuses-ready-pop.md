# B566: a pop that need not wait is refused if its client has closed its sending side

Found by a tester of the fixes to connections.

## How it showed

A client sent `BLPOP` for a job of 300 KB that was there, and closed its sending side. It got `-UNBLOCKED`, and its later requests still ran.

## Cause

B537's fix took any pop on a thread of its own for one that had waited.

## Fix

A pop counts as abandoned only if it runs 0.5 s after its client was seen to close. It then ends the connection, as a waiting one does.

## Test

`tests/bugs/queues/half_close_refuses_ready_pop.py`. Its finder saw it fail on the build with that fix.

## Cost

A client that closes in the last 0.5 s of such a wait can still lose its job, as with any reply that is on its way.
