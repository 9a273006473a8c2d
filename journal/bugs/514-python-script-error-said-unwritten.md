# B514: the Python package takes a script's own `LOADING` for a refusal

Found by a tester of the clients.

## How it showed

A script wrote, and returned the error `LOADING …`. The package raised `Unavailable`, which means that nothing was written. With `once=False` it had run the script 38 times.

## Cause

redis-py's parser raises `LOADING`, `NOAUTH` and `WRONGPASS` even from within `EXEC`'s array, so they looked like refusals of the block.

## Fix

The package's connections parse all errors as values, and raise those classes only for a whole reply.

## Test

`tests/bugs/clients/python_script_error_said_unwritten.py`, which fails on the package before the fix.

## On the way

Telling them by the node's exact texts would lose the rest of the reply, and its position.

## Cost

It uses a private attribute of redis-py's connection.
