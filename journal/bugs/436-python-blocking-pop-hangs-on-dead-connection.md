# B436: the Python package's `blpop` never returned if only its own connection went silent

Found by a tester of the fixes to scripts and the Python package.

## How it showed

A proxy dropped one connection's replies. `blpop` with 2 s still waited after 25, and the job had been popped. It came with the fix of [B345](345-python-blocking-commands-never-wait.md), and was never released.

## Cause

The `PING`s went over another connection, and nothing else bounded the wait.

## Fix

The package reads the command's timeout, and waits in turns of at most a minute. A reply that is `socket_timeout` overdue counts as lost, and `ONCE` then gives it again.

## Test

`tests/bugs/clients/python_blocking_pop_hangs_on_dead_connection.py`, which fails on the build that was tested.

## On the way

Looking for the connection in `CLIENT LIST` would cost the node a walk of its clients for each waiter each second.

## Cost

An idle waiter goes to the back of its queue once a minute, and logs one small record.
