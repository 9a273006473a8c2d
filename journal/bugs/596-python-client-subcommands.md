# B596: the Python package sends four subcommands of `CLIENT` that always fail

Found by a tester of the Python package.

## How it showed

A session's `CLIENT KILL`, `UNBLOCK`, `GETREDIR` and `TRACKINGINFO` raised "not allowed inside a transaction", though the caller had begun none.

## Cause

The package sends every command in a block, and had listed these as harmless.

## Fix

They raise `DataError` before anything is sent, and say to use `redis.Redis`. A session does not choose its node, so a client's id would mean another client on each call.

## Test

`test_every_subcommand_of_client_that_is_let_through_runs`, which fails without the fix.

## Cost

None.
