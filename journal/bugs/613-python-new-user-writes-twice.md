# B613: the Python package applies a write twice if its user changes

Found by a tester of clients, TLS and rights.

## How it showed

A `credential_provider` went from one user to another, and the first was removed. Increments whose connections were closed were sent again, and 22 to 41 counted twice.

## Cause

Each user has its own names for `ONCE`.

## Fix

If its options let the user change, the package asks each new connection for its user. A write that is in doubt is sent again only as the same one, and otherwise raises `UncertainWrite`.

## Test

`tests/bugs/clients/python_new_user_writes_twice.py`, which fails without the fix.

## Cost

One more round trip for each new connection, with those options.
