# B638: a wait that a client has asked for counts towards its `MAX-DELAY`

A tester of the promises saw it, and its fixer reproduced it.

## How it showed

With `CLIENT MAX-DELAY 1000`, an idle node refused all 9,000 reads behind a `BLPOP` or a `WAIT` of 1.5 s.

## Cause

Only the wait for a check of the clock was left out of the time that a connection has been behind.

## Fix

So is every wait that lasts as long as the client asks, or as something outside the node takes.

## Test

`tests/bugs/requests/own_wait_counts_as_delay.py`, which fails on the build before the fix.

## Cost

Such a wait reads the clock once more.
