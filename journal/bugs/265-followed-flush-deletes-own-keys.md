# B265: a followed source's `FLUSHALL` deletes keys that others wrote to the cluster (open)

## How it shows

An import decides once, at its start, whether the cluster has keys of its own. If it had none, the source's `FLUSHALL`, `FLUSHDB` and `SWAPDB` are passed on.
They then also apply to keys that a client or another import has written since, and the import exits with 0.

## Why it is open

The import does not know which keys are its own. Never passing these commands on would make a source that uses them impossible to follow.
The cure is for the cluster to note whether anyone else has written since the import began. That must cost other writes nothing, and has not been built.
It would also let a second run notice changed values before it deletes an unfinished copy.

## Test

`tests/bugs/data_loss/followed_flush_deletes_own_keys.py`.
