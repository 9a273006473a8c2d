# B578: slow writes that wait for one key take every thread for writes

Found by a tester of the fixes to connections. It is open.

## How it showed

Twenty scripts of 5 ms each waited for a key that a slow script had reserved. A `SET` of 300 KB, to another key, took 5 to 7 s. 0.3.0 has it too.

## Cause

[B512](512-waiting-writers-stop-large-writes.md)'s bound covers only small writes. One that needs a thread for its own work sleeps on it in `Reservations::reserve`.

## Fix

None has been tried. Such a wait could take one of the same seats, or else give its thread up and poll.

## Test

`tests/bugs/requests/waiting_scripts_stop_large_writes.py`, which is expected to fail.
