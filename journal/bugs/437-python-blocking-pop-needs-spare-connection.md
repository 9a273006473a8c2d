# B437: with `max_connections`, the Python package's `blpop` failed on a healthy cluster

Found by a tester of the fixes to scripts and the Python package.

## How it showed

With one connection allowed, it raised `UncertainWrite`. It came with the fix of [B345](345-python-blocking-commands-never-wait.md), and was never released.

## Cause

The `PING` needed a second connection from the same pool, and any error counted as a dead node.

## Fix

`PING`s have a pool of their own, and only silence counts against the node.

## Test

`tests/bugs/clients/python_blocking_pop_needs_spare_connection.py`, which fails on the build that was tested.

## Cost

Connections beyond `max_connections`, while `PING`s are under way.
