# B641: the Python package misses a change of user on an open connection

Found by a tester of [B613](613-python-new-user-writes-twice.md)'s fix.

## How it showed

A `StreamingCredentialProvider` went to another user, and a repeated increment counted twice. If the user had changed before the write, that fix made it raise `UncertainWrite` needlessly.

## Cause

The package asked for the user only on connecting. With such a provider, redis-py sends `AUTH` on open connections.

## Fix

With such a provider, it asks before each write.

## Test

`tests/bugs/clients/python_streamed_user_writes_twice.py`, plain and with `settled`. Its finder saw both fail.

## Cost

One more round trip for each write, with such a provider.
