# B438: one session's `CLIENT MAX-DELAY` stayed on a shared connection

Found by a tester of the fixes to scripts and the Python package.

## How it showed

Another session's large block was then refused.

## Cause

The fix of [B279](279-python-select-leaks.md) listed the subcommands that change a connection, and missed Abreast's own.

## Fix

The list is of those that are known to be harmless.

## Test

`tests/bugs/clients/python_max_delay_leaks.py`, which fails on the build that was tested.

## Cost

None.
