# B726: a plain import from a lagging replica exited with 0 without its master's last writes

Found by reading the code.

## How it showed

The link to the replica held back 100 writes that the master had acknowledged before the import began.

## Cause

Only a cut-over asked whether the source was a replica.

## Fix

The import asks the master for its offset, and takes the snapshot once the replica has come that far. If the replica stands still for 15 s, or the master cannot be asked, it needs [a marker](../decisions/proof-of-the-last-write.md), or else exits with 1.
A backup of Abreast is not waited for, since its snapshot has every acknowledged write. One that is read key by key, as of 0.1 and 0.2, may still lag.

## Test

`tests/bugs/migration/snapshot_of_lagging_replica.py`.
