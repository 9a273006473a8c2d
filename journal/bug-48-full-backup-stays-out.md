# B48: a backup whose disk was full stayed out, even after `FLUSHALL`

## How it showed

`tests/bugs/full_backup_never_sees_deletions.py`: the cluster was empty, and the backup still refused reads.

## Cause

A backup that is out of room takes no log, and so no deletions. Nothing sent it a copy, and a copy was refused on a disk that is short.

## Fix

Each node tells the others the size of its store. A backup that takes no log asks for a copy, [beside the log](bug-37-trust-stops-the-cluster.md), once the primary's store
fits in its free space and would end its shortage. A copy that replaces a sound store may use the margins, since the old one is deleted straight after.
The old store stays until the copy has been checked and installed.

## Test

- `room::a_full_backup_takes_a_copy_once_the_data_has_shrunk` (cluster).
- The simulator has the fault `OfferCopy`, in its random runs too, and the story `a_sound_backup_that_takes_no_log_is_given_a_copy_when_it_asks`.

## Cost

Protocol 7: `store_bytes` in each node's remarks. Speed was not measured.

## What remains

Such a backup has about 200 MiB free at most. If more data than that remains after the deletions, or another program has taken that room, it stays out until an operator grows its disk or empties its folder.
To mend that, it would have to delete its store before it has a replacement. That was not tried: it gives up a copy of saved data.

## Attack

With 300 MB of 800 left, on a disk of 900 MiB, the backup stays out. That is `full_backup_never_sees_deletions.py partly`, which is expected to fail, so B48 stays open. No fix was tried.
The case with `FLUSHALL` passed. A sound node that takes a copy is in half of the runs of [B37's new story](bug-37-trust-stops-the-cluster.md#attack), and lost no write.
