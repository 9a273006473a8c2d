# B127: redis-py's `slave_for` never left a stale backup

Found by a tester of the clients, in the attack on [B114](114-clients-stay-with-cut-off-primary.md).

## How it showed

One backup was cut off from the other nodes. Its client had all of 100 reads in 20 s refused, though two backups were well.

## Cause

redis-py asks a Sentinel only when it reconnects, and `MASTERDOWN` did not make it.

## Fix

The advised settings now have `retry_on_error=[MasterDownError]`. With no retries, that only closes the connection.

For the node to close it was dropped: a backup is often stale for a moment, and would cut off clients that rightly wait for it.

## Test

`tests/bugs/clients/redis_py_stays_on_stale_backup.py`, which fails with `earlier`.

## Cost

A new connection after each such refusal.

## Attack

The client left the stale backup after one refusal with a plain read, `AT`, `SCAN`, a pipeline, a block and a watched block, in both protocols.
It stays if it only ever calls `execute(raise_on_error=False)`, since redis-py then hands the refusals to the application and does nothing. docs/use/clients.md now says so.
That breaks no promise: every such read is refused, none is answered wrongly, and an application that asks for its errors has taken on what the library would do with them. The one line that it needs is among the documented settings.
