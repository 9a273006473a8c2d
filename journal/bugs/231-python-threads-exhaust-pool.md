# B231: many threads exhausted the Python package's connections

Found by a tester of the clients.

## How it showed

While 100 threads were waiting for a healthy primary, another one's write raised `Unavailable`: "Too many connections".

## Cause

redis-py 8 allows a pool 100 connections by default, where version 6 had no limit. Its error is a `ConnectionError`, so the package took the node for gone.

## Fix

The package's default is `max_connections=2**31`. An application can still give its own.

## Test

`tests/bugs/clients/python_threads_exhaust_pool.py`, which fails without the fix.

## Cost

A process can have as many connections to a node as it has threads.

## Attack

A tester found nothing. The script could wrongly fail if writes were refused for 3 s and then resumed, which was never seen.
