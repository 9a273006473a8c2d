# B466: with `NOLOOP`, a client is not told of a key that its own block found expired

Found by a tester of the fixes for caches, after the review of 0.3.0.

## How it shows

A client's `MULTI`, `EXISTS session`, `INCR visits`, `EXEC` deleted an expired session, and its cache kept that session.

## Cause

The whole record carried the client's signature, so the expiry counted as its own write.

## Fix

A command that deletes an expired key adds a second signature, and a record with two authors has none. The event's format is the same. A node of 0.3.0 reads the first signature alone.

## Test

`tests/bugs/messages/noloop_keeps_expired_key.py`, which fails on the build before the fix. The tester's first draft passed there, since its own polling deleted the key.

## Cost

The client also hears of its own writes in such a record.
