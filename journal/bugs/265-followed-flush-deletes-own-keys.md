# B265: a followed source's `FLUSHALL` deletes keys that others wrote to the cluster

## How it shows

An import decides once, at its start, whether the cluster has keys of its own. If it had none, the source's `FLUSHALL`, `FLUSHDB` and `SWAPDB` are passed on.
They then also apply to keys that a client or another import has written since, and the import exits with 0.

## Fix

| option | outcome |
| --- | --- |
| Never pass these commands on | A source that uses them could not be followed. |
| Count the keys that the import has created, and compare with `DBSIZE` | It misses a field added to a copied hash, and one key created while another was deleted. |
| **The catalog names the import as the *sole writer*, until any other write clears that** | Chosen. Every command reads the catalog already, and checks it again as it commits. So the test is atomic with the flush, survives a failover, and costs other writes one comparison. |

A second run makes the same test before it deletes an unfinished copy. So it no longer discards changes to the keys that were copied.

## Test

`tests/bugs/data_loss/followed_flush_deletes_own_keys.py`.
