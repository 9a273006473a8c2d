# B499: one name that is not UTF-8 stops `abreast.Changes` for good

Found by a tester of the clients, by reading.

## How it showed

With `decode_responses=True`, as in the package's first example, the feed raised `UnicodeDecodeError` at each attempt to pass a record that had such a key. Any other application can write one.

## Cause

The whole reply was decoded at once, before the position moved.

## Fix

Each name is decoded by itself, and stays `bytes` if it cannot be. redis-py takes that as a key.

## Test

`tests/bugs/clients/python_feed_stops_at_binary_name.py`, which fails on the build before the fix.

## On the way

Replacing the bad bytes would name another key, and a string with surrogates cannot be sent back by the same client.

## Cost

A consumer can meet `bytes` among its strings.
