# B578: slow writes that wait for one key take every thread for writes

Found by a tester of the fixes to connections.

## How it showed

Twenty scripts of 5 ms each waited for a key that a slow script had reserved. A `SET` of 300 KB, to another key, took 5 to 7 s. 0.3.0 has it too.

## Cause

[B512](512-waiting-writers-stop-large-writes.md)'s bound covered only small writes. One that needs a thread for its own work slept on it, in `Reservations::reserve`.

## Fix

Every wait for a reservation needs one of those seats, also one for an undeclared key. A write that gets none gives up its thread, and runs again once it has a seat or that key is free.
So it does not wait for seats that another key's waiters have. Seats are now given in the order of asking, and a request that pauses for anything else gives its seat back.

## Test

`tests/bugs/requests/waiting_scripts_stop_large_writes.py`, which fails on the build before the fix.
In a run that is not kept, 24 clients' slow scripts and four clients' `INCR`s shared declared, undeclared and all keys. The sums were exact, and nobody got an error or starved.

## On the way

Giving up the thread's permit while it sleeps was rejected: threads, and their interpreters, would have no bound. So was polling by running again, which would spend a script's CPU time on waiting.

## Cost

A write that finds no seat has made one run in vain, which does not count towards its CPU time.
With 24 clients' scripts of 10 ms on one key, and only two seats, 496 ended in 8 s, for 781 before. That is one run each, on a busy machine, and before [B643](643-seatless-script-starves.md)'s fix.
