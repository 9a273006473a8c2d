# B662: A load that is run again keeps deleted keys whose short names collide across databases

Found by a tester of the fixes to import. It is open.

## How it showed

A load into a cluster with a key of its own was killed, the source deleted keys, and the load was run again. It exited with 0, and some of them stayed, in 2 runs of 2. The source had short names in two databases.

## Cause

`KeySet` uses the database's number as XXH3's seed. For short names, another name with another seed can give the same hash.

## Fix

None has been tried: it was found too late to test one. The database's number could be hashed with the name instead.

## Test

`tests/bugs/migration/short_names_collide_across_databases.py`, which is expected to fail.
