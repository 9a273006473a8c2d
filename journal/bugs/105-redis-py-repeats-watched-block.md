# B105: with the settings that we advised, redis-py applied a watched block twice

Found by a tester of the clients.

## How it showed

Forty threads called `transaction`, and the primary was killed. In three runs of three, one to seven writes were applied twice, and no caller saw an error.

## Cause

redis-py raises `WatchError` when a connection that watches keys breaks, even after `EXEC` has been sent. `transaction` takes that for a conflict, and runs the block again. It does so on Redis too.
docs/use/clients.md said that its settings turned such repeats off.

## Fix

No node can mend it, since the second block is a new one, with a `WATCH` of its own. Nor has redis-py a setting. The page now gives a function to use in place of `transaction`, which tells the two errors apart.

## Test

`tests/bugs/clients/redis_py_transaction_applies_twice.py` reads that function from the page, and kills four primaries under it. It fails with `earlier`.

## Cost

The caller sees an uncertain write, as with any other command. An application that goes on using redis-py's own `transaction` still has the fault, unless its blocks carry a request's id.

## Attack

The function did not know the error of redis-py 5: [B130](130-advice-fails-on-redis-py-5.md). The asyncio client words its errors as the other does, by reading.
