# B552: a second run's writes land on the first run's expired keys

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

A follower was killed in its load, its counters expired, and it was run again with `--replace`. The source's new counters of those names were missing, with exit code 0.

## Cause

The second claim took over the first one's owner. The search for leftovers does not see expired keys, so those passed for a part of the new copy.

## Fix

Every claim has a new owner, so only what it has written is a part of its copy. An owner also says which unfinished runs came before, and their keys are deleted when they are met. Searching for the expired keys too was rejected: it would miss a database that a client had swapped.

**Cost.** A second run into a cluster that is not empty lists each of its keys. An owner has eight bytes, and not four.

## Test

`tests/bugs/migration/retaken_snapshot_keeps_expired_keys.py`, which was seen to fail without the fix.
