# B510: a subscription gets what its own connection had published before it

Found by a tester of the promises.

## How it showed

`PUBLISH c early` and `SUBSCRIBE c` were sent together. The first was answered with 0 receivers, and then delivered. A `SET` got its own keyspace event in the same way.

## Cause

A subscription begins at the readable position, which is before the connection's uncommitted writes. Only `UNSUBSCRIBE` waited for those.

## Fix

Both wait for them.

## Test

`tests/bugs/messages/subscribe_gets_own_earlier_message.py`, which fails on the build before the fix.

## Cost

A `SUBSCRIBE` that follows a write waits for its commit, as its reply already did.
