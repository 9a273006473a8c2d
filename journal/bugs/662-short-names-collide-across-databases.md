# B662: A load that is run again keeps deleted keys whose short names collide across databases

Found by a tester of the fixes to import.

## How it showed

A load into a cluster with a key of its own was killed, the source deleted keys, and the load was run again. It exited with 0, and some of them stayed, in 2 runs of 2. The source had short names in two databases.

## Cause

`KeySet` used the database's number as XXH3's seed. For short names, another name with another seed can give the same hash.

## Fix

Each database has a set of its own, of hashes of 128 bits. The other seeded hashes are checksums, filters and draws, none of which stands for a name.

**Cost.** Such a second run holds 16 bytes for each key, where it held 8.

## Test

`tests/bugs/migration/short_names_collide_across_databases.py`, which was seen to fail without the fix.
