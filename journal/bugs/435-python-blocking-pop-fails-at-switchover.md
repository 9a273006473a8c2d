# B435: the Python package's waiting pop raised at every switchover

Found by a tester of the fixes to scripts and the Python package.

## How it showed

`blpop` raised `ResponseError: UNBLOCKED`. It came with the fix of [B345](345-python-blocking-commands-never-wait.md), and was never released.

## Cause

That error was not among the refusals.

## Fix

It is, when it says that the node's role has changed.

## Test

`tests/bugs/clients/python_blocking_pop_fails_at_switchover.py`, which fails on the build that was tested.

## Cost

None.
