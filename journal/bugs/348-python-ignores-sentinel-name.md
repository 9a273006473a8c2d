# B348: the Python package failed with any other `--sentinel-name`

Found by a tester of clients, in the review of 0.3.0.

## How it showed

Its first command raised `No such master with that name`.

## Cause

The name `abreast` was written in.

## Fix

It asks each node for the name, with `SENTINEL masters`.

## Test

`tests/bugs/clients/python_ignores_sentinel_name.py`, which fails on 0.3.0's package.

## On the way

An option would make the user repeat what the nodes know.

## Cost

One more round trip in each refresh of the roles, which is every 5 s.
