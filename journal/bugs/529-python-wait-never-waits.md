# B529: the Python package's `wait` returns at once

Found by a tester of the clients.

## How it showed

With a backup paused for 0.5 s, `session.wait(2, 5000)` gave 1 within milliseconds.

## Cause

Every command went into a block, where `WAIT` does not wait. It also counted the writes of whichever pooled connection it got.

## Fix

`WAIT` and `WAITAOF` raise `DataError`, which says why.

## Test

`tests/bugs/clients/python_wait_never_waits.py`. Its finder saw it fail three times on the package before the fix.

## On the way

Sending them outside a block would make them wait, but for another session's writes.

## Cost

A program that calls `wait` must drop the call.
