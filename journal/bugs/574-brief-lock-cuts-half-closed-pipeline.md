# B574: a moment's lock cuts off a half-closed pipeline at a ready pop

Found by a tester of the fixes to connections.

## How it showed

A client sent 50 `BLMOVE`s and a `SET`, and closed its sending side. Beside others' large writes, the connection at times just ended.

## Cause

B537's fix took a pause of 1 ms for a wait.

## Fix

One rule covers every kind of wait: once a request has been held up for 0.5 s with the client's side closed, nothing more is popped for that connection.

## Test

`tests/bugs/queues/brief_lock_cuts_half_closed_pipeline.py`. Its finder saw it fail on the build before the fix.

## On the way

Going by the time since the pop arrived would cut off any long pipeline. Two pages of the manual gave opposite rules for a pop that has yet to begin, and both now give this one.

## Cost

None.
