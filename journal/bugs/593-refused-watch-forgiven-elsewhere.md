# B593: a refused `WATCH` is forgiven by one of the same name in another database

A tester read it in the code, and its fixer reproduced it.

## How it showed

A stale backup refused `WATCH seat` in database 0, and later took it in database 1. `EXEC` ran, though the first key had changed.

## Cause

A connection remembers a refusal by a hash of its keys' names, until that `WATCH` is repeated. The hash left the database out.

## Fix

It has the database too.

## Test

`tests/bugs/transactions/refused_watch_forgiven_elsewhere.py`, which fails on the build before the fix.

## Cost

None.
