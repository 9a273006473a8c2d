# B106: the Python package waited twice for a frozen primary, and said that a refused block had run

Found by a tester of the clients.

## How it showed

With two threads and a frozen primary, a request got `Unavailable` after 10 s, though there had been a new primary for nine of them.

And the README said that after `ResponseError` a block's other commands have run. They had not if the node refused the whole block, as for a wrong number of arguments, or for `mget([])`.

## Cause

One thread at a time asks who the primary is, and that one was waiting for the frozen node. The others went by what was known, and tried it again.

An error in queueing had the same class as an error inside `EXEC`.

## Fix

A thread whose primary has just failed asks for itself. A block of several commands that is refused whole raises `ExecAbortError`, which is a `ResponseError` too. `mget([])` is answered as redis-py answers it.

## Test

`tests/bugs/clients/python_package_small_promises.py`, with `frozen` and `error`. Both fail with the package of 37dc8b3.

## Cost

During a failover each waiting thread asks a Sentinel, and not just one.

## Attack

A tester put each of 16 odd or bad commands in a block, in both protocols, and compared the error's class with what was written. `WATCH` and `MULTI` gave the wrong one: [B137](137-python-block-with-watch.md).
The fix for a frozen primary was only read.
