# B611: `SCRIPT KILL` spares the oldest script if that has paused between its runs

Found by a tester of clients, TLS and rights.

## How it showed

One script had run for 2.4 s, and another for 0.8 s. The latter was killed. 0.3.0 has it too.

## Cause

A script's start was kept in its job, which is made anew after each pause, such as one for a check of the clock or for another thread.

## Fix

The client keeps the age until its request is answered. The pauses themselves do not count.

## Test

`tests/bugs/scripting/script_kill_age_restarts.py`, which fails on the build before the fix.

## Cost

Not measured.
