# B560: `verify` differs from a restore's digest, though no client has written

Found by a comparison of the manual with that of 0.3.0. The fix of [B338](338-restore-counts-flushed-keys.md) had added this to the promise as an exception.

## How it showed

An archive is restored to a point just after a flush that deletes in the background. Two seconds after the new cluster has started, `verify` prints another digest. No client can see a difference in the data.

## Cause

The digest covers all that is stored, and the new primary goes on deleting the flushed keys. By reading, forgetting an idle client of `ONCE` changes it too.

## Fix

A restore marks its checkpoint's metadata. Copies inherit the mark, and the first record that writes anything ends it. Until then the primary deletes no flushed keys and forgets no clients, unless a disk is nearly full.

## Test

`restore_counts_flushed_keys.py digest`, and `restored_cluster_tidies_up.py`, which adds a switchover, a restart and a write. Both fail on the build before. Nothing tests the clients of `ONCE`, which takes eleven minutes.

## Cost

A restored cluster that is only read keeps the room of those keys. The metadata has one more field until the first write. 0.3 ignores it.

## On the way

These were weighed by reading.

| option | verdict |
| --- | --- |
| the restore deletes those keys | the data would not be the archive's, against P71 |
| the digest leaves them out | it would not be 0.3's, so it needs a format level, and every archive's digest would change |
| no primary sweeps until a client has written in its epoch | a full disk takes no write, so after a failover it would never get its room back |
| a restored cluster does not sweep until a client has written, or its disk is full | chosen |
